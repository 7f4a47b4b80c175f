# A result as a table lost the tag of GROUP BY

Script: `tests/bugs/influxql/bug_table_result_loses_group_tag.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** With `mode(v) … GROUP BY mode`, no row said which series it was of.

**Cause.** The tag was left out if any column had its name.

**Fix.** It is left out only for a column that is that very tag, which is then filled in empty buckets too. Otherwise it gets the name with
`_1`, so that the column keeps the name that it had. No cost.

**Tests.** The script, which does not depend on timing.
