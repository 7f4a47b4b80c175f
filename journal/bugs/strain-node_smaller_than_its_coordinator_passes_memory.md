# A node that is smaller than its coordinator passes its memory

Script: `tests/bugs/strain/bug_node_smaller_than_its_coordinator_passes_memory.py`. Admitted by the author of [an earlier fix](../bugs/strain-smallest_node_takes_more_databases_than_it_holds.md).

**How it shows.** A coordinator of 2 GiB took 9,900 databases. When it stopped, the other node, of 320 MiB, inherited them and reached 442 MiB, in a debug build.

**Cause.** The limits follow the coordinator's `--memory`, since the catalog does not know the others'.

**Fix.** Once a cluster has 2,000 databases, the coordinator asks each worker once how many it can hold, and goes by the least (`crates/cluster/src/capacity.rs`). Shards are spread by their number, so
that is the true bound. The script's cluster now takes 4,314 and refuses the rest with 400. A note in the catalog was not needed, and would have taken a new record.

**Cost.** One small worker lowers the whole cluster's limit, until it leaves.

**What is left.** A node that joins or restarts with too little memory for the databases that exist is not protected. The limits on names still go by the coordinator's memory.

**Test.** The script.
