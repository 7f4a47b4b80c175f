# Rolling from one release, and going back to it

**Problem.** 0.8.1 rolled from three releases and went back to level 67, and carried their placement, liveness and formats for that. 0.9.0 rolls only from 0.8.1.

## The guard

`migration::check` has one list of obstacles: the committed level, a lowering below 94, and the store's level. Each has the same three outcomes as the level had before:
a running member means a refusal, a stopped cluster needs `--migrate`, and with that flag it is raised. 0.8.0 has level 94 too, so `is_outdated_release` looks at a version.

| Question | Tried or weighed | Chosen |
|---|---|---|
| Who raises an old store? | `stores raise` refused while the database was below the binary's level, and the node would refuse until the store was raised: each would wait for the other. A check in `serve`, skipped under `--migrate`, would pass every node of `up`, which always has that flag | The migration raises it, once it has found no member running. `stores raise` asks nothing of the database |
| A lowering that begins and ends between the check and the join | The join's changes were computed from the newest catalog, so that node would have evicted everybody and "migrated" a running cluster | The check decides whether to migrate, and the node looks again after its join |
| Where is a lowering to 67 refused? | In the draft. But a node of 0.8.1 judges its own order, and the pinned history of 0.8.0 needs the draft to write one | The route and the command refuse it. A member that hears of one abandons it, and never reports, so the level cannot fall while it is a member |
| Should `Catalog::level()` ignore such an order? | Every gate below 94 would be dead. But if the only new node died just then, the lowering would go on with newer rows behind its fence | No |

A node of 0.8.0 can still join if a node of 0.8.1 coordinates, which knows no reason to refuse it.

## What a lowering keeps

My first guess was that keeping the past needs no work, since level 94 has it. That was wrong twice.

1. **0.8.1 replays the catalog for every past state,** from the newest anchor that it can read. After a lowering that is one from before the raise, so it would fail for every later time too, until the next
   anchor 4,096 entries on. The lowering now leaves an anchor. `rolling/way_back_gives_up_the_past_and_the_standby` writes 4,200 entries first, so that there is an earlier one.
2. **It cannot apply an entry whose header is above 94,** and a header has the committed level. So the stretch between the raise and the lowering is closed to it, and its janitor stops while the horizon is in there.

| For that stretch | Verdict, all on paper |
|---|---|
| An anchor in the older form for each entry | Complete, but a day has 115,000 cuts, and the janitor of 0.8.1 reads every anchor in turn in each pass |
| Rewriting those entries | Breaks the hashes that cursors, nodes' notes, backups and standbys hold |
| Headers with the highest level of their own records | Needs an anchor after each newer record, and changes what every reader of a header may assume. It is the way for a later release, whose predecessor can be taught |
| Moving the horizon to the lowering | 0.8.1 is healthy at once, but deletes that were promised a day become final, and cursors end |
| **Keeping it all, and saying so** | Chosen. Nothing is lost. 0.8.1 answers 409 there, and this release can still do it |

Anchors for the undoable deletes alone would let 0.8.1 take those back. That was not built.

## Seed 590384119

`lower-amid-faults` once ended after 47 s, since the log had no `Repartition`. By reading, and not reproduced: the story asked for partitions, which is only a wish that the steward carries out later. It then waited for
"a manifest of a partition", which it knew by a level of 80 or more in the header, and read the log once. But the workload's restored copies have manifests of level 90. So the wait could end before the steward had acted.
The proof now leaves that level out, and the log is read until it has the record. It was a fault of the story.

## What stays of the older ways

The review listed three more deletions than were made. Each is still reached by data that a release has stored.

| Kept | Reached by |
|---|---|
| The writers of segment formats 1 and 2, about 20 lines | `repair` of a stopped cluster of 0.3.0 or earlier, which must come before its migration. Format 2 is also what an erasure writes for a large set of that format |
| The writer of sorted rows | The tests of their reader, and a catalog below level 77 until its migration has raised it |
| The store's behaviour at levels 1 and 2 | Old disks, whose groups must elect a leader before they can be raised |

The store's ways with older *processes* are gone: one that names no run is refused in the handshake. That removed the survey of level 1, tickets by request, and the three states of "nameless" in the client.
SQL no longer asks whether owners know formulas. Four queries of the test of parts had relied on that switch to stay unpushed, and now use `%`, which owners do not compute.
