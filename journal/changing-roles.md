# Proof before a site changes its role

**Problem.** A switch and a rejoin each have a step that cannot be taken back, and took it on trust. The primary handed over to a bucket on which no node could
start. The old site gave up slots that it had not read.

| Before | What is shown | Rejected |
|---|---|---|
| Stranded rows are read | Each writer has seen the closure and settled its slots | A pause, which one held put outlasts |
| The primary yields | The standby has its checkpoint, entries, manifests, slots, segments and pages (`mirror/stock.rs`). The sweep runs the same check | Checking only in the sweep, which misses a loss just before the order |
| The primary yields | No segment lies in the folder of a database or shard that the catalog never had | Passing over those IDs, which needs a message that 0.8.0 lacks |
| A site rejoins | The primary has its last entry, by hash | Going by promotions, since a restore makes none |

A leftover segment is deleted only if a cut from after the listing lacks its folder too. Otherwise a late deletion could take one that was being copied.

**Cost.** A switch lists the standby's bucket first, while the primary still takes writes.

**Left.** A standby's checkpoint is its own, so a lost pack of it cannot be fetched: the switch is refused. A promotion does not end if a manifest is lost
and the primary is too.
