# An independent check of P1 to P7 at level 94

A tester who wrote none of the code ran real processes, each in its own network namespace, and checked what clients sent and got with a checker of its own.
All labels here are model-labelled.

## The checker

Every write has a value of its own. A point may show a write only if that was not refused, and if nothing that was sent after its answer was known to be in
effect when the query began. A value that has given way never returns. Clients overwrite, append, add columns, delete, drop fields and tables, and send bad
lines. Under faults they also ask the nodes that are cut off or paused. A delete, an overwrite and a false 503, made behind the checker's back, were each noticed.

## What ran

Runs overlapped, on a crowded machine, at 12 to 40 writes a second. `--split-above` and `--heir-above` were low enough for splits, moves and heirs at that load.

| Story | Size | Minutes | Result |
|---|---|---|---|
| 0.7.0, roll, finalize, partitions, followers, a cordon, undelete, copies, the feed, views, lower, back, forward. The roll's flags | 12 nodes, twice | 7 | No failed request |
| The same amid kills, pauses and cuts, with nodes asleep across the raise, the lowering and both. Also on MinIO and two tiers | 12 nodes, 18 times | 38 | No wrong answer, no unreadable record. `verify` and `catalog verify` of 0.7.0 pass |
| Lowering with dropped copies and sources, a restored bucket, or a restore or an undelete in flight | 3 nodes, 34 times | 18 | The first find |
| Random histories with retention, rollups, volumes and copies. Answers are compared before, after, and under 0.7.0 | 2 nodes, over 30 times | 18 | No answer changed |
| Kills, pauses, emptied folders, cuts, one-way cuts and lossy links, of nodes and zones, beside cordons, changes of order and the raise | 9 to 12 nodes, over 350 faults | 49 | No violation |
| Cordons, with rolls and restarts under them | 9 nodes | 9 | No failed request |
| Faults that last 36 s, some beside cordons | 9 nodes, 23 faults | 15 | No request to a ready node failed from 20 s on |
| `--migrate` of 0.1.0 to 0.6.0: stopped, crashed, paused, mixed and backed up. It is killed before and just after its join | 3 nodes, over 110 times | 55 | Nothing lost |

## Finds

- A lowering made deletes final that could still be undone, without a word, and cut off an undelete that was under way.
- A lowering to a level that keeps followers did not end while one was in use.
- `cordon ZONE` waits out `--wait` and exits 1 while the store runs 0.7.0, though the nodes are emptied. It has no script.

One alarm was the harness's own: `/api/cluster` shows the lower level before the base is stored, and `verify` of 0.7.0 then reports damage. The command and
`POST /api/upgrade/lower` do wait for the base.

## What it cannot show

The load was light, so overload, full memory and full disks were not met. Nor were a standby, wrong clocks or more than 13 nodes. A wrong value that is
overwritten before a query reads it goes unseen. These runs missed the [reordered slots](bugs/writes-stream_that_returns_reorders_slots.md) that the simulation found in the same builds.
