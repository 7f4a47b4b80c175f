# `rejoin` revived a dropped database

Script: `tests/bugs/standby/bug_rejoin_revives_dropped_database.py`. Found by an independent tester of the standby.

**How it showed.** One that was younger than the promotion came back with the stranded rows.

**Cause.** The merge read only the feed of the database that had the name by then.

**Fix.** It reads the log since the promotion, and sets the rows aside if a drop of that name or of its family stands. That costs a read of those entries for each piece of such a database.

**Tests.** The script.
