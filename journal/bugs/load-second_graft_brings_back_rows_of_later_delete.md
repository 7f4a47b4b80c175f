# An undelete that ran twice brought back the rows of a later delete

Found by an independent tester under load. `tests/bugs/load/bug_second_graft_brings_back_rows_of_later_delete.py` shows it.

**How it showed.** A shard moved during an undelete, and the rows outlived the next delete.

**Cause.** The owner found the graft pending in one catalog, and stamped its segments by a later one.

**Fix.** One catalog serves both. See [the design](../grafts-and-shared-segments.md).

**Cost.** None.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/grafts.rs`.
