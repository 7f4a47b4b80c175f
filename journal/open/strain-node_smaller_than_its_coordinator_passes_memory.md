# A node that is smaller than its coordinator passes its memory

Script: `tests/bugs/strain/bug_node_smaller_than_its_coordinator_passes_memory.py`. Admitted by the author of [an earlier fix](../bugs/strain-smallest_node_takes_more_databases_than_it_holds.md).

**How it shows.** A coordinator of 2 GiB took 9,900 databases. When it stopped, the other node, of 320 MiB, inherited them and reached 442 MiB, in a debug build.

**Cause.** The limits follow the coordinator's `--memory`, since the catalog does not know the others'.

**Attempts.** On paper only. Each node could note its memory in the catalog. But one small node would then lower the whole cluster's limits, and one that joins later could not take the databases back.
