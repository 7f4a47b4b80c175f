# Lowering the level under load

**Problem.** [Release 0.7.0 can run a lowered cluster](lowering-the-level.md), but only rows that leave nothing, or that an operator clears, could be undone. The redesign
leaves slots, segments, manifests, pins, followers and messages in the air. It could not become the default while the way back closed an hour after the roll.

## Stopping every writer

| Option | Verdict |
|---|---|
| A new accessor, `write_level()`, that gates are changed to use | Fails open: a gate that is forgotten, or written next year, goes on writing |
| A flag for each row | The same, once for each row |
| **`level()` becomes the write level, and the few readers ask `committed_level()`** | Chosen. A mistake stops a feature early, and cannot strand the older release |

No gate outside the catalog's crate had to change. About fifteen readers did: the checkpoint, displays, and the deleter that must go on respecting pins.
Intents go by the write level too, except those that only undo. As a last net, the entry that lowers is refused if the checkpoint's root would hold any record above the level.

## Who drives

| Option | Verdict |
|---|---|
| The command, as in a roll | It needs a ledger, `--resume` and a notion of a dead driver. A roll needs those because it restarts machines |
| The steward, through numbered phases | Each phase is a commit and a wait for the slowest, and each new row needs a place among them |
| **Nobody. The order is a setting, each loop undoes its own row on hearing of it, and the draft judges whether anything is left** | Chosen. Resuming is no operation at all, and the steps overlap |

## The fence

The sketch gave every stream a new generation, every shard a new epoch, and had every member confirm.

| For | Built | Why |
|---|---|---|
| Slots | The order lists the open generations. Each must end, and the floor must pass it | A batch is good for one generation, and whoever knows a later one has heard. The catalog alone shows that it is done, and no writer repacks anything |
| Shards | No new epoch. A member's report names the entry that it was made at, and counts for a shard only if that is no older than the shard's epoch | A new epoch is a takeover and a replay of every shard at once. An heir's claim fences the former owner anyway |
| Messages | A query or a follower holds a token, and its node reports only when those from before the order are gone | A query keeps the forms that it was planned with, whoever owns the shard by then. Failing it at the send would break P7, and a wait of `--query-timeout` would trust a clock |
| Intents | One above the committed level is not sent again | A coordinator of 0.7.0 could not read it |

So one report is the confirmation, the proof of the rewriting, and the progress that the operator sees. Reports of progress alone are held to five a second in the whole cluster.

Wrong guesses:

- **One end of each generation is enough.** Slots name the ranges of partitions until the database is cut by hashes again, which is seconds after the order. That entry now renews the list of generations.
- **Pins stop with the write level.** A node that has not heard deletes replaced segments without the older wait, so a former owner still needs its pin. They are given until the level falls, and dropped in that entry.
  Waiting for them instead would need a moment without any move.
- **A backup's pin is refused like any newer record.** That fails a backup that is under way. Its renewals are granted, and the lowering waits.

## The model

`models/lowering.pml` follows the built protocol. With all its scenes at once it held over 35.7 million states, and did not finish once a lowering could be abandoned. Its cases now
name their scenes. The 24 take 40 s together, and the largest has 384,210 states. Four rules are new, and each is needed: `NO_SETTLING`, `NO_OUTLASTING`, `NO_EPOCH` and `NO_SINCE`.

## What the runs showed

The simulation ran 324 seeds, half of them with clients of whose requests none may fail. One stopped, at an old node that started between the fall and the base and exited, as it is meant to.

The stories ran on 12 nodes, from 0.7.0 to level 83, in debug builds with `--rate 30 --scale 0.002 --storm 20`. The machine was shared, and nodes' threads queued 5 to 14 times as long as they ran.

| Run | Result |
|---|---|
| `lower` | Every step worked, with no wrong answer in 2.8 million rows. The lowering took 19 s, for 59 shards and 331 segments. **132 requests failed**; those that were looked at were time-outs of 4 s, at level 83 and in the lowering |
| `lower`, with an optimised new binary | Stopped, since writes timed out already in the roll at level 67 |
| `lower-amid-faults --untimed` | Eight of its nine lowerings ended, each with the old binary's checks, before the machine was needed. Once the survivors of a kill did not serve within 45 s: most writes had been timing out for 90 s by then, since two more clusters had started |
| `lower`, from 0.7.0 to 0.8.0 at the default load, begun on a quiet machine | No request failed in the roll, the raise, the abandoned lowering, the lowering of 12.7 s or the roll back. In the second roll forward, at level 67, builds filled the machine and writes timed out. It was stopped |
| `lower-amid-faults`, timed, beside that | Two lowerings were clean. Its writes began to time out within 6 s of the other's, and it did not recover within 45 s from the third fault |
| The same seed, `--untimed`, as the machine fell quiet | All nine lowerings, the roll back and the cold start had no violation, and every node served within 2.5 s of each healing. The machine was needed before the last roll forward and the final audit |

So neither story has yet passed whole. Both failures to recover came after the third fault of seed 590384119, which took 0.9 s in the last run.

They found these:

- **The end needs a lull.** With the checker's restless steward, the last segment was rewritten about 15 s before the level fell. Each split, merge or move makes a tenure that takes seconds to be reported on.
  No shards are merged during a lowering any more, so splits come to an end. Moves that even out load can still put the fall off.
- **The field `level` is a trap inside the catalog's crate.** It is the committed level, and the gate of homes read it, so homes lasted until the fall.
- **Placement is no proof of homes.** On a slow machine streams are taken from their homes all the time, and every member may become one. The story looks for their plan in the log.
