# A backup closed the bucket that the cluster had moved to

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_backup_closes_the_bucket_that_was_moved_to.py` shows it.

**Cause.** The place knew only the last prepared restore, and not which bucket was being left. It was never released.

**Fix.** It has a file for each prepared restore, and the mark of the bucket that it is of. A backup of another bucket ends them all.

**Tests.** The script, with and without `--control`.
