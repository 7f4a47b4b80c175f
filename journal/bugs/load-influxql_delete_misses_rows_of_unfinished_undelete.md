# A `DELETE` missed the rows of an unfinished undelete

Script: `tests/bugs/load/bug_influxql_delete_misses_rows_of_unfinished_undelete.py`. Found by an independent tester under load.

**How it showed.** It succeeded, and the rows that it named then came back.

**Cause.** It deletes the series that a scan finds. With none it committed nothing, and so met no refusal.

**Fix.** It gets 503 while any table that it searched is being undeleted, and searches again if an undelete ended meanwhile.

**Tests.** The script.
