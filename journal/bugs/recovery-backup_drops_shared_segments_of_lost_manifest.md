# A backup dropped the shared segments of a copy whose manifest was lost

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_backup_drops_shared_segments_of_lost_manifest.py` shows it.

**How it showed.** The repair afterwards lost those rows.

**Cause.** Only the copy's own folder counted as unknown.

**Fix.** Its lenders' folders do too, with their replaced segments. A repair also looks for shared segments in the bucket. See [the
design](../grafts-and-shared-segments.md).

**Cost.** Until the repair, a backup also copies the segments of the lenders' past.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/lost_past.rs`.
