# One planner for a shard's background work

**Problem.** In 0.8.1 a takeover started up to ten tasks for each shard. Five modules took one lock, `compacting`, and each had its own loop, timers and
retry. Nothing decided what went first, so there were patches: an erasure called the merges from inside its loop, and a merge called the rollups. The work on
speed must pace re-sorting, and had nowhere to do that. Reading the code showed a fault too: a merge kept one of its node's two turns while it retried a put for
ever, so two shards whose puts failed stopped all merges and erasures on the node.

Nothing here was timed. The options were weighed by reading, and by the tests.

| Option | Verdict |
|---|---|
| Keep the loops, and put a queue with priorities behind the lock | It orders the waiters, but leaves the tasks and their timers, and nothing can be tested without I/O |
| One loop for each shard | Simple, but an idle shard keeps a task, and the node's pace has no home |
| **A pure agenda for each shard, and one executor for the node** | Built. A shard has two lasting tasks, for its stream and its flushes. A third only waits to put [its landmark](shard-landmarks.md) after a raise |
| The executor also hands out the turns, by priority over all shards | Not built. An erasure cannot tell that it needs a turn until it has read, and the work on the past takes the same turns. Shards so get them in the order in which they ask |

A job is cut into steps that change the manifest once. The lock is gone: the agenda names one such step at a time, and a purge or
`POST /api/node/compact` orders a run and waits for it. An order is answered only by a run that began after it.

## Who goes first

| Rule | What happened |
|---|---|
| Strict priority | Rejected on paper. An erasure of a long history takes hours, and flushes would pile up unmerged |
| Priority, but a job that was passed over twice goes first | Built first, and wrong. An older test counts the puts of an erasure beside seven flushes, and got 11 for 9: two more segments were rewritten alone that the next merge would have taken. With many jobs ready, an erasure also got only one step in several |
| **An erasure gets the next step and then every second; the others take turns** | It has no constant to tune, and gives those 9 |

Three waits stay as rules. No volume is bound during an erasure, which would have to open it again. New segments are not sifted during one. Rollups wait while their node rests.

## A stuck step

The first idea was to take the turn from a step that shows no progress for a minute. That cannot take back its memory, and in an outage of the store it would start two
more merges each minute. Instead a step never waits for the store without end while it holds any of the budget. It gives up on a segment after a minute, deletes its
leftovers in another task, and gives its turn back before it changes the manifest. The cost is that an outage of over a minute voids the merge that is under way.

A graft still waits without end for the put of a rollup's figures, with a turn.

## What is outside

Flushes have their own task and turns, on purpose. Moving segments to the second tier was one task for the node already, and stays so. The deletion of a merge's inputs is a
short task of the node, since it must outlive the tenure.

## What went with it

The rewriting for a lowering to level 67, the 14 days in which old segments kept their format for that, and the fixed delay before a deletion. So segments of format 2 now merge
into format 3 at once. The writer of format 2 could not go: an erasure from a large set of that format still writes it, to save re-sorting.

**Tests.** `upkeep/plan/tests.rs` runs 500 random histories of an agenda. `shards_whose_rewrites_are_stuck_hold_up_no_flush_and_no_other_shards_erasure` holds the puts of three shards.
