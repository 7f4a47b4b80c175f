# An undelete of a lost segment blocked all erasures

Found by a reading of the limits that the documents admitted. `tests/bugs/admitted/bug_undelete_of_lost_segment_blocks_erasures.py` shows it.

**How it showed.** It was tried without end, named nothing, and no deletion of the database was retired.

**Cause.** A missing segment counted as passing, and every purge begins with the grafts.

**Fix.** The owner examines the segment, and gives the graft up in the catalog, with the reason. The deletion is on offer again, for after a repair.
See [the design](../grafts-and-shared-segments.md).

**Cost.** Shards that had finished keep their rows. The feed has an `undelete` event for each try.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/lost_past.rs`.
