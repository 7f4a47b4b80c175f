# A restore took later writes for a plain delete

Found by an independent tester of the past. `tests/bugs/past/bug_restore_takes_later_writes_for_plain_delete.py` shows it.

**How it showed.** Its rollup had a value from after its time.

**Cause.** [An earlier fix](past-restore_lacks_bucket_that_final_delete_cut.md) also took the buckets of the deletions that were in force at the cut.

**Fix.** Only final deletions from after the cut count.

**Tests.** The script, with and without `--control`.
