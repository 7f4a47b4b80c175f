# An undelete failed in a rolling restart

Found by an independent tester of the past. `tests/bugs/past/bug_undelete_fails_in_a_rolling_restart.py` shows it.

**How it showed.** It got 504 as soon as its node began to drain.

**Cause.** So that no backup would hold up an exit, a node that was not active gave up at any error. A drain moves its shards, which is one.

**Fix.** It gives up only while a backup has the bucket pinned.

**Tests.** The script, with and without `--control`.
