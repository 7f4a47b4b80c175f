# A full store could not be moved from

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_full_store_cannot_be_moved_from.py` shows it.

**Cause.** The backup failed with the close. It was never released.

**Fix.** Without room, or on a log that cannot be opened, it copies all the same, and both commands warn that the old bucket stays open.

**Tests.** The script, with and without `--control`.
