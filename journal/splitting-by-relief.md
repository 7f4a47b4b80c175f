# Splitting by what an owner can carry

## The problem

A shard split at 250,000 points a second, which is a few hundredths of a large node's core. The utility's fleets were so cut into dozens of shards, by hash. That made a change of order pay,
which came under load, and whose merges fetched 27 GB for 1.5 GB of segments. A threshold of 10 million carried the mix, but nodes of 0.12 cores then saved only 85% of a tenfold step.

## The design

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The threshold | Four fifths of a home: 2 million points a second for each of five cores. That is 10 million on large nodes and 240,000 on the small ones, the two values that had worked | Any fixed number. Small pieces in advance, which [did harm](homes.md) |
| Points that cost more | Each shard has a *dearness*. It rises when its owner is full beside idle homes, and falls only as far as the owner's time shows | A strength for each member, as before. It split nothing, took a minute, and passed a dear shard from node to node. A cost that simply decays: the pieces would merge and split for ever |
| What is load | Time on a core, of requests and of the event loop, over 3 s. Waiting counts after three surveys, and only as `run / (1 - wait)` of the loop | All threads' time: one long merge makes a small node look full, and the relief would cut that merge short. Leaving waiting out altogether: [three homes drown](bugs/cluster-three_homes_drown.md) on a crowded machine |
| The first tag | At once, for a busy table of a new database: the tag that its scans name, or else the one with most values | A lower price. A preload has no queries, so no price is ever paid before the data is there |
| Loggers of a small cluster | One or two while they suffice, and then every owner | Fewer owners under a heavy load. That moves shards just as the load comes, and three times the whole mix needs all six. **Not measured against it** |
| Old segments | A merge that would sort over 16 MiB anew waits. They are rewritten about one at a time, in a ninth of a core, by a node under half busy | Never merging them. Each new shard still reads every old segment once: one node could do it for all, but not without a new kind of edit |

Release 0.8.1 reports only running and waiting together, and no rate of series. Its owners are relieved after three surveys. It passes over the new fields of a report.

## What went wrong

Each figure is from one run on a machine that others were using, so only the causes are firm.

| Build | Scene | Result | Cause |
|---|---|---|---|
| Limit, dearness and first tag | Half of the mix on 16 cores | 161,000 failed attempts. Queries of the meters waited 17 s | One owner flushed 0.7 million series a second, fell 50 million points behind, and was split late. A burst of 0.2 s also moved 150 shards |
| The same | A fifth on 8 cores | No failure. 4.5 cores, and a p99 of 113 ms for writes. The meters' queries waited 7 s at first | The same owner |
| With a limit on new series, and no evening out while loads change | The whole on 32 cores | 649,000 failed attempts, nearly all because the load tool ran out of files once writes were slow | See below |

That last run showed three faults of the steward:

- A move was planned in place of a second look, so the meters' first cut came 14 s late.
- It waited 7 s for one flush. The batteries were so split 13 s after their step, with all of that unflushed. Each cut now waits by itself.
- **The splits fed themselves.** New pieces caught up as fast as they could, that was taken for their load, and the batteries went from 1 shard to 6 on nodes that were a fifth busy. A piece is now split only if its owner has no room for twice its load.

The guess that points a second say what a shard costs was wrong in both directions: a battery's point costs a fifth of the usual, and a meter's ten times as much.

With those mended, the next run had the cuts on time and no cascade, and still failed. Writes took 0.3 to 0.7 s in its first two seconds, beside the flushes of the meters' preload.
The load tool then had no file left for a connection, and never recovered, while the nodes were nearly idle.

## What is open

- **An owner whose link is full does not count as full.** On separate machines one home kept 11 million points a second, and its slots took 200 ms where the others' took 25 to 45, with 5 of its 8 cores busy.
  Its queue made every node refuse. The time of a slot, against the other loggers', should be part of its strain.
- The meter counts rows as they are applied. An owner that is behind its stream so reports what it manages, and not what is sent.
- A change of order that must pay for itself is still decided apart from the planner's other steps.

## Checks

`crates/cluster/src/placement/tests.rs` runs the planner on a real catalog, with members that report what a load would make of them. It has a recording of the utility's burst, which
`--log info,windlass_cluster::steward=debug` gave. Steps take effect at once there, so it shows that placement settles, and not what a split costs.
