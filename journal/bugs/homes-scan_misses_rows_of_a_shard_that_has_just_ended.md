# A scan missed acknowledged rows of a shard that had just been replaced

Found by the simulation, in one of 3,000 fresh seeds (95100000860). By reading, 0.8.0 has it too. There is no script, since the moment lies between two tasks of one node.

**How it showed.** A query that raced a change of order lacked a line that had been acknowledged 36 ms before it began, against P1. The next query had it.

**Cause.** The scan made its owner read the catalog, which also brought the entry that replaced the shard. The tenure was not ended yet, since another task does that. The catalog now had no route for
the shard, and the owner took that for "has no stream yet", so it fetched nothing and answered from what it had.

**Fix.** Only a shard that the catalog still gives to this node can be without a stream. Any other has moved, and the query goes to its heirs.

**Cost.** One lookup, for a shard without a route.

**Tests.** With only this change, the seed runs as before up to that query, which then has every line. A staged test in the shard's harness passed without the fix too, since the task that ends tenures always runs first there, and was dropped.
