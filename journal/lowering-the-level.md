# What 0.7.0 must know, so that a later release can lower the level to it

**Problem.** The way back closed an hour after a roll, just when the new formats first ran. A later release can undo its own formats, but the release that it
goes back to is frozen by then. In 0.6.0, `catalog verify`, `verify`, `backup`, the repair of a checkpoint and a start without one all replay from entry 1, and would
stop at the raise. Two of them would do worse than stop, as listed below.

The aim was to freeze as little as possible, since 0.8.0's formats are not designed yet.

## The lowering's entry

| Option | Verdict |
|---|---|
| Give 0.7.0 an event that lowers | It would be a row, and so a level, and its meaning would be fixed before any format needs it |
| Begin a new log with a new entry 1 | Every epoch and stamp is a sequence of the old one. Sleepers and backups would have to be told |
| Rewrite the entries between | Each holds the hash of the one before, and so do backups and nodes' folders |
| **An ordinary event of the higher level, with a note beside it** | Chosen |

To reach that entry a binary must have applied the one before, which is above its level. So 0.7.0 never reads the event, and 0.8.0 may still change it, or put a
write level and any number of steps before it. The one exception would be an entry that raises and lowers, whose header shows neither. The draft refuses that.

The note says where the level fell and how high it had been. Notes pass through checkpoints unread, so no snapshot row is needed.

## The base

| Option | Verdict |
|---|---|
| Prepare it first, and let the entry commit it | The log would have to stand still while a checkpoint of any size is written |
| A format of its own | One more parser to freeze |
| Pin the checkpoint's packs where they are | A sweep that began before the pin would take them, and one lost pack would cost both copies |
| One for each lowering, kept for good | A damaged one would stay a gap in every backup, with no way to replace it at the same entry |
| **A copy of any checkpoint from after the lowering, under one root that changes by compare-and-set** | Chosen |

The first design ordered the steps: entry, base, root. That needs a driver which outlives crashes. It turned out that no order is needed. The checkpoint's writer
rewrites all runs if the level has fallen since its root, and the coordinator copies the checkpoint if the base is missing, older than the lowering or damaged. Both are
in 0.7.0, so it mends a lost base by itself, which would otherwise be the only object of the catalog with no second source.

## What assumed that the level never fell

| Where | What would have happened | Now |
|---|---|---|
| A start with no root, or a stale one | Exit, for a level that no longer holds | It stores a root from the base |
| A running node that finds a root above its level | Every node halts | If the log can be read to its end, the root is stale, and is replaced |
| A node that slept between opening the log and its join | Exit at the raise | It opens the log anew, and exits only if that fails. A member meets its eviction first, as always |
| The repair of a checkpoint | It sorted records without looking at their level, so an unknown event that drops a table would have left it listed | It starts at the base |
| Rows from a backup's older segments | An erasure by an unknown record would have been missed, and its rows brought back | The later release restates each in a note. Refusing all segments from before the lowering was simpler, but loses rows that could be saved |
| `catalog log` | It would describe newer records by the unfinished rows that it happens to know | It counts them |
| The automatic raise | It would raise again at once | The lowering sets the hold that has no name, which `finalize` overrides |
| The checkers' P3 | Any fall is a breach | A fall needs a lowering between the two views |
| Packing the log, manifests' upgrade, the forms of messages | Nothing: they compare with levels up to 67, below which it never falls | |
| A node's folder | Nothing: its bookmark is a hash, and cached segments go by names that are never reused | |

## Releases 0.5.0 and 0.6.0

They have level 67 too, so they would join, and then could neither verify nor repair, and might misread as above. Refusing their joins does not work, since a lone node
commits its own. An unknown record in the root does keep them out, but their commands then call the catalog damaged, which invites an operator to delete it. So the root's seal
gives the level plus 10,000, and they say "run a newer release". Without a root they replay from entry 1, and stop at the raise with the same words.

## What is built

In 0.7.0, rows 68 and 69 were unfinished. With them, `upgrade lower` undid rows that leave nothing or that an operator clears, which was enough to test that release against a true lowering:
`tests/bugs/backup/bug_no_way_back_after_raise.py` on real processes, and `crates/log/tests/log/lowering.rs` on pinned bytes. [The rest came with the formats](lowering-under-load.md).
