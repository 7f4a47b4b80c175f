# `rejoin` dropped rows under `undrop --as`

Script: `tests/bugs/standby/bug_rejoin_drops_rows_under_undrop_as.py`. Found by an independent tester of the standby.

**How it showed.** The stranded points of a table or field that the primary had brought back under another name were neither merged nor set aside.

**Cause.** An undrop took an erasure back by the name in its event, which is the new one.

**Fix.** Points are filed under the ID of what is dropped, and come back under whichever name its undrop gives. A drop that is made final later no longer takes a namesake's points.

**Tests.** The script.
