# A restore was never answered once its node was evicted

Found by an independent tester of the past. `tests/bugs/past/bug_restore_hangs_on_evicted_node.py` shows it.

**How it showed.** The request hung, and held up the node's stop.

**Cause.** It asked a writer for ever, under a catalog that had halted.

**Fix.** Reading a state, and waiting for a graft, end when the log halts. The wait also ends when the node drains. See [the
design](../grafts-and-shared-segments.md).

**Cost.** None.

**Tests.** The script, with and without `--control`. `crates/shard/tests/shard/grafts.rs`.
