# `count(tag)` depended on the function beside it

Script: `tests/bugs/influxql/bug_count_of_tag_follows_other_calls.py`. Found by an independent test of InfluxQL, before this round's fixes.

**How it showed.** Beside `mean(rpm)`, 3 devices and 6 rows were counted as 1 and 2.

**Cause.** The scan kept only rows that had a field of one of the calls, and a tag is no field.

**Fix.** If one call reads a tag and another a field, every row is read. Such rows already travelled to the asking node. InfluxDB gives null
here, but panels rely on the true figure. A function of a tag alone still gives nothing, as in InfluxDB.

**Tests.** The script, which does not depend on timing.
