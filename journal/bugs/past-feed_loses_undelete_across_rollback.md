# The feed lost an undelete across a rollback

Found by an independent tester of the past. `tests/bugs/past/bug_feed_loses_undelete_across_rollback.py` shows it.

**How it showed.** A consumer that last asked during an undelete, and next asked 0.8.0, never got the event.

**Cause.** 0.8.0 tells of it at its first entry, which the cursor had passed in silence.

**Fix.** The cursor stays before that entry while it goes on through the rows. It cannot once another event of the database has been delivered during the undelete, since that would be
told again after later rows. A rollback just then still loses the event.

**Tests.** The script, with and without `--control`.
