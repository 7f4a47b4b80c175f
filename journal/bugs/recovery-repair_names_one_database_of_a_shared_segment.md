# A repair named one database of a shared segment

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_repair_names_one_database_of_a_shared_segment.py` shows it.

**How it showed.** `--accept-loss` left the other broken.

**Cause.** A finding counted as tried by its key.

**Fix.** It counts by key and database. Salvaging also heeds a loan's ranges. See [the design](../grafts-and-shared-segments.md).

**Cost.** None.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/lost_past.rs`.
