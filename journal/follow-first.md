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
| The roll | `Driver::are_shards_home` | Stops with the reason if shards are not home within `--timeout`. A roll back goes on after 40 s, since the release that it leaves may be the reason |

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

## What remains

1. **A split that relieves its owner is still made when its flush is late,** and so is a change of order that an operator wants (`Steward::cut`, `repartition`). Nobody can follow a shard that does not exist yet. Cancelling
   would be one line, but small nodes take a tenfold step by such splits, so measure that first (`tools/load/small_nodes.py`). Splits do not wait while a node is away, either.
2. **A stop cannot be cancelled.** After 90 s the node leaves as in a crash. The roll should cordon, wait until the node is empty, and only then restart it. It must undo the cordon if it is cut short, and check first that each shard fits somewhere.
3. **The pacing of a homecoming is as it was** (`placement/homecoming.rs`), and now feeds the queue. Following shows that a home keeps up with the rows, but not that it can take the requests with cold caches, which is what failed on 150 machines.
   A troubled home is still offered its next wave after 30 s. To drop that timer, the stand-in must become the home instead, or nothing is tidied for good.
4. **Below the new level nobody asks whether the new owner has caught up.** It replays what came during the last round of the flush, and the next batch or the roll's next step may begin meanwhile.
5. **A next owner that never gets level is chosen again,** since its pin makes it the heir. It should be passed over.
6. **The follower loads no schemas and no segments,** so its first queries are cold. A follower that outgrows its quarter of the memory declines for a minute, and then only a flush can move the shard.
7. **The simulation's random seeds do not make the assertion,** and have no slow compute. Applying rows takes no time there, so the staged runs count what a new owner replays, and not how long queries wait.
8. **A node that drains under a steward of another release still flushes by itself first,** since 0.9.0 and 0.8.1 force their moves. That can go once no roll begins at those.
9. **A homecoming still begins with a flush on the stand-in,** which is the busiest node, while the home is idle. If that fails writes on a quiet machine too, let a home follow at once: that is its patience in `prepare`, and needs the second and fourth rows of the table above solved.
10. The script has yet to hold on a quiet machine, and nothing here has run on separate machines.
