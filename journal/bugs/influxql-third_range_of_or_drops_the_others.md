# A third range under OR dropped the first two

Script: `tests/bugs/influxql/bug_third_range_of_or_drops_the_others.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** `time < A OR time > B OR` a third range gave no rows for 3.

**Cause.** The first two together span all time, which was taken for an arm that names no time.

**Fix.** An arm names time if it has a range or a test of one. No cost.

**Tests.** The script, which does not depend on timing.
