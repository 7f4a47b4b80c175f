# A subquery's difference spanned the gap between two ranges

Script: `tests/bugs/influxql/bug_subquery_difference_spans_ranges.py`. Found by an independent test of this round's fixes. It came with the
fix of [influxql-subquery_counts_gap_between_ranges](influxql-subquery_counts_gap_between_ranges.md), and was in no release.

**How it showed.** A counter's hourly rises over two days were 215 for 48.

**Cause.** The rows between the ranges were left out below the transformation, which then took the end of one range for the point before the
next.

**Fix.** A subquery with a function of neighbouring points reads the whole span, as in 0.5.0, and its results are tested. `cumulative_sum`
still leaves the gap out.

**Tests.** The script.
