# A subquery of a rollup under two ranges was refused

Script: `tests/bugs/influxql/bug_rollup_subquery_of_two_ranges_refused.py`. Found by an independent test of this round's fixes. It came with
the fix of [influxql-subquery_counts_gap_between_ranges](influxql-subquery_counts_gap_between_ranges.md), and was in no release.

**How it showed.** The sum of hourly sums of two days was refused, since a rollup has no single rows.

**Cause.** The ranges were added to the subquery's condition, which only single rows can be tested against.

**Fix.** They are not added where every range starts and ends on an edge of its buckets, and no bucket depends on another: the outer
statement drops the buckets between. With other ranges, `cumulative_sum`, a limit, or a fill from neighbours, a rollup is still refused.

**Tests.** The script.
