# A subquery counted the rows between two ranges of time

Script: `tests/bugs/influxql/bug_subquery_counts_gap_between_ranges.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** The sum of the first and the last of 10 days was that of all 10.

**Cause.** The subquery was given only the span from the first range to the last, and the ranges were tested on its results.

**Fix.** What the outer condition says of time alone is added to the condition of each subquery that reads a table. Its rows then travel to
the asking node, as they do for such a condition without a subquery.

**Tests.** The script, which does not depend on timing.

This fix was itself corrected: see [influxql-subquery_difference_spans_ranges](influxql-subquery_difference_spans_ranges.md).

This fix was itself corrected: see [influxql-rollup_subquery_of_two_ranges_refused](influxql-rollup_subquery_of_two_ranges_refused.md).
