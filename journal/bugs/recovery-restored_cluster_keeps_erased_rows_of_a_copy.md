# A restored cluster kept a copy's erased rows

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_restored_cluster_keeps_erased_rows_of_a_copy.py` shows it.

**How it showed.** The segments that a restore had written were never deleted.

**Cause.** Only its marker leads to such a segment. A backup copies no markers, and only split databases were swept.

**Fix.** Every database is swept, which marks them again. See [the design](../grafts-and-shared-segments.md).

**Cost.** One listing for each database at a takeover.

**Tests.** The script, with and without `--control`.
