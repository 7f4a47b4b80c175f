# A delete missed the rows that a repair had just taken

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_delete_misses_rows_that_repair_has_just_taken.py` shows it.

**Cause.** The purge went by the manifest in memory, which lacked the new segment. It was never released.

**Fix.** It reads the manifest first, which costs one get.

**Tests.** The script, with and without `--control`.
