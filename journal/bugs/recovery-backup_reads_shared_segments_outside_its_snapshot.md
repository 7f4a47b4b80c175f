# A backup read shared segments outside its snapshot

Found by an independent tester of backups and repairs. `tests/bugs/recovery/bug_backup_reads_shared_segments_outside_its_snapshot.py` shows it.

**How it showed.** A copy was dropped meanwhile, and the backup of a sound bucket had a gap.

**Cause.** The snapshot was released before the check that tells which replaced segments are needed.

**Fix.** The check runs within it. Under a pin, or in the segment store, such a gap has the backup take a later state. See [the
design](../grafts-and-shared-segments.md).

**Cost.** The snapshot lasts for the check.

**Tests.** The script, with and without `--control`.
