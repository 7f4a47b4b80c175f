# A planned step ends when its successor is doing the work

**Problem.** A move was a flush, and then a commit whether or not the flush had ended: after 2, 6 or 20 s. The new owner's claim fenced the flush, and it replayed up to a minute of rows
while queries waited and writes were refused. Flushes are slowest under load, so this happened just when it hurt. A drain gave up after 10 s, and a roll went on after 40 s.
[Earlier remedies](moving-under-load.md) made the flush faster, and left the timers.

**The rule.** The old owner serves until the next one is ready. A timeout may cancel a move, but never force it.

## The design

| Part | Where | What it does |
|---|---|---|
| The queue | `cluster/src/placement/queue.rs` | Holds drains, homecomings and balancing, as batches between one pair of members. A shard is in one batch at most. No I/O |
| One loop | `Steward::keep_moving` | Fills the queue, and runs the batches whose turn has come. A batch ends as soon as the catalog outdates it |
| Preparing | `Steward::prepare` | Flush; at the new level, follow; and only then commit |
| Following | `shard/src/follower/heir.rs` | The next owner is an heir for the while. It is level once it has read the newest manifests, and all that came meanwhile takes it under a second |
| The drain | `Session::hand_over` | Waits for its shards while it has the store and somebody can take them |
| The roll | `src/upgrade/roll/rest.rs` | Stops with the reason if shards are not home and level, or a node is not empty, within `--timeout`. A roll back goes on after 40 s, since the release that it leaves may be the reason |

The request to follow is new, and so is the list in the answer to a flush. Below their level the flush stands alone, and has a minute.

These are gone: `waves.rs`, `roll/homecoming.rs`, `evacuate`, `take_home`, `move_in_waves`, `move_by_owner`, the drain's own patience for a flush, and the cap of six waves.

## Why the flush stays

The plan was to follow with no flush at all. That was given up from reading the code, and was not built or measured.

| With no flush | With one first |
|---|---|
| The next owner fetches and applies up to a minute of rows on its event loop, and then flushes them in place of the node that is emptying | It has the rows of one flush's time |
| Followers have a quarter of the memory for rows, and an owner flushes at half. So their share must grow | It fits |
| A routine flush between the report and the claim voids what was followed, so the owner must be told to hold it | One has just ended. If another slips in, only its own time is replayed |
| Two claims with no flush between them, which is a drain and a homecoming, have every fetch tried in a child process | The count starts anew |
| Each idle shard needs a pin | Only those are followed that had rows during the flush |

But an owner that is starved, or whose link is full, may never end its flush. So it has 20 s, or 2 s if the move is to relieve it of a light load. Then the next owner follows from the old manifest,
and that alone is enough.

## What it gains

In the simulation (`tools/sim/tests/sim/planned.rs`), three nodes are rolled under steady writes, and a flush takes 12 s. The figure is how far behind its stream the worst new owner began.

| | Before | Flush, then move | Flush, follow, move |
|---|---|---|---|
| A roll | 120 s, with flushes of 24 s | 12 s | Under 1.5 s |
| A cordon, with a flush that never ends | 42 s | The shard stays | Under 1.5 s |

The script `limits/roll_moves_shards_before_their_flush_and_fails_requests` was run with a debug build on a crowded machine. Its load should take 0.9 to 1.4 nodes, and took up to 2.0 of the two that
are left during a restart. So these runs show a gain, and cannot show that the bug is gone.

| Run | Load, in nodes | Failed queries | Failed writes |
|---|---|---|---|
| Before | 1.9 | 194 of 2,040 | 485 of 5,608 |
| After | 1.8 | 0 of 3,750 | 59 of 10,312 |
| After | 2.0 | 0 of 2,644 | 16 of 7,270 |
| The control, with no roll and one node down | 1.6 | 0 of 1,801 | 92 of 4,951 |

One more run failed requests before its roll began. The 16 came within 3 s, while a stand-in had two loads and was flushing for a homecoming, and before any shard had moved.

**The cost.** A drain under load takes as long as its flushes: 8 to 16 s for a restart in the last of those runs. A shard that is followed takes two more records in the catalog, for its pin.
A node whose shards cannot be flushed at an old level takes 90 s to stop, and not 10.

With an optimised build on quiet cores, the cordon and no forced split, [the script holds](bugs/limits-roll_moves_shards_before_their_flush_and_fails_requests.md).

## The roll

It cordons a step's nodes, waits until they are empty, and only then runs its command.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When the cordon ends | Once the old run has gone | After the restart. A command that waits for `/ready` would wait for good |
| Under a steward of 0.9.0 or 0.8.1 | No cordon | It forces its moves after 2 s, whereas a node that stops flushes for 10 s first |
| A command that is killed | Its cordons are in the stored roll | Ending every cordon on `--resume`, which would end the operator's |
| Cordoning the steward | Its successor moves nothing before its first survey | At once, by the number of shards alone |

## The last timers

| Was | Is |
|---|---|
| A troubled home got its next wave after 30 s | It gets none, unless the stand-ins are troubled too. After three surveys the rest get other homes. A stand-in cannot follow its own shard, so it becomes the home only if nobody else is at ease |
| A next owner that never got level was chosen again | It is the last choice for ten minutes |
| A split for relief, or an order that an operator wants, was made after 2 or 20 s | But for the case below, it waits a minute for its flush, and is then planned anew. Cancelling after 2 s would never split an owner that is short of CPU |
| A routine flush could fall between the report and the claim | Its time begins anew with the move's flush |

**Small nodes may need the forced split.** `tools/load/small_nodes.py` ran with 15 nodes and a step to 3 million points a second, side by side with a build that forced none.

| Cores a node, and seed | Forced: saved | Failed attempts | Never forced: saved | Failed attempts |
|---|---|---|---|---|
| 0.2, 1 | 75% | 0 | 81% | 52 |
| 0.2, 2 | 82% | 38 | 82% | 1,133 |
| 0.2, 2 again, on a busier machine | 70% | 0 | 68% | 13 |
| 0.2, 3 | 84% | 36 | 82% | 608 |
| 0.08, 1, which the step does not fit | 35% | | 38% | |

The first run was taken for a draw. In the second the splits came about 10 s later, and in two runs latency had not recovered 25 s after the step.
So a split is still made without its flush if that is late, its owner is full, and every shard is at home (`Steward::until_swamped`). None is forced while a node is away or being emptied.
**That has not removed the failures.** In one run with seed 2 it saved 76% against 66%, and failed 707 attempts against none. That build also had [one credit](one-credit.md), and both had [the new gauge](one-gauge.md).
So the cause is not known, and the forced split may not be needed after all. Try the gauge by itself next.

Seeds from 112,000,000,000 on restart and cordon nodes whose compute takes up to 3 s a job, and allow a new owner 1.5 s of writes to replay.
They found that an owner named only the shards whose new rows it had fetched, so a thinly written one was not followed. It now fetches once more after the flush.

## What remains

1. **Nothing checks beforehand that each shard fits somewhere.** A next owner shows that it keeps up with the rows, but not that it can take the requests.
2. **A stop by Kubernetes or by hand cannot be cancelled.** After 90 s the node leaves as in a crash, and a next owner that never gets level takes 80 of those.
3. **Below the new level only the roll asks whether the new owner has caught up.** The steward's next batch may begin meanwhile.
4. **The follower loads no schemas and no segments,** so its first queries are cold. A follower that outgrows its quarter of the memory declines for a minute, and then only a flush can move the shard.
5. **Splits do not wait while a node is away.** A flush that memory or the stream's writer asks for can still void what was followed.
6. **The simulation's storms do not make the assertion,** since a fault may delay any claim. Applying rows takes no time there.
7. **A node that drains under a steward of another release still flushes by itself first.** That can go once no roll begins at 0.9.0 or 0.8.1.
8. **A homecoming still begins with a flush on the stand-in,** which is the busiest node. That failed nothing in the script, but took about 10 s for each wave.
9. Nothing here has run on separate machines.

## A true roll from each release

Ten nodes under `windlass up` carried the wind fleet at 3 million points a second for 170 s (`windlass-load mix --attach`). `upgrade roll --binary` took nodes and store to 0.9.1, and the upgrade was finalized while the load went on.
These were debug builds on a busy machine, one run each, so the latencies say little.

| From | The roll, s | Failed | Wrong | Million points audited | A write's p99, ms |
|---|---|---|---|---|---|
| 0.9.0 | 109 | 0 | 0 | 50 | 32 |
| 0.8.1 | 108 | 0 | 0 | 67 | 20 |
