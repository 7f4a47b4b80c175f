# A restore beside a plain delete and a final retention is refused

Script: `tests/bugs/past/bug_restore_beside_plain_delete_and_final_retention_is_refused.py`. It is what [the fix for later writes](../bugs/past-restore_takes_later_writes_for_plain_delete.md) leaves, and that
bug's first script. A reader of the changed tests had it put back.

**Cause.** Release 0.8.0 computed the bucket from raw rows that it should have erased.

**Attempts.** Taking the bucket from the source's present gave later writes. Leaving it out lost all of it.
