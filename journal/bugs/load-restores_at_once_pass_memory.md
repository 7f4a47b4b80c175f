# Restores at once passed `--memory`

Found by an independent tester under load. `tests/bugs/load/bug_restores_at_once_pass_memory.py` shows it.

**How it showed.** 24 restores took a node of 320 MiB to about 500.

**Cause.** Each replayed into a memtable that no budget counted.

**Fix.** That memtable, and an undelete's merges, reserve from the merges' memory. The same run peaks at 192 MiB. See [the
design](../grafts-and-shared-segments.md).

**Cost.** Two replay at once, and they wait for a large merge.

**Tests.** The script, with and without `--control`.
