# Making level 83 the default

The redesign had been tested only by tests of its own. The other 1,300 Rust tests and 760 bug scripts had run at level 67 alone. Here they
ran at 83 for the first time, in debug builds, on 24 cores at a load of 80 to 140. So no time below says anything about speed.

## What it found

No test showed lost data, a leak or a wrong answer.

| Suite | Ran | Failed at first |
|---|---|---|
| Bug scripts, without the heavy ones | 762 | 14 |
| Cluster tests, and those on MinIO | 99 | 0 |
| Other Rust tests | 1,203 | 63, of which about 50 had one cause |
| Clients, PostgreSQL, console, deploy | 321 | 1 |

| Fault of the product | Outcome |
|---|---|
| A statement of a token that may only write got 403 at random | [Fixed](bugs/access-insert_by_writer_is_ended.md). It has nothing to do with the level; the slow machine showed it |
| A checkpoint with partitions and no order decoded, and then panicked | Refused now. The mutation tests draw only on finished rows, so they had never seen a partition |
| A rack of 6 in 16 without the store stops all writes for 27 s, where 0.7.0 takes 6 | [Fixed later](bugs/members-rack_with_coordinator_stops_writes_in_a_roll.md). The rack begins at the writer, which with homes was the coordinator. Relief is asked for after 4 s, but its commit gets no answer until the evictions |

## Tests that passed for the wrong reason

These mattered more than the failures. With homes, the founder's first stream stays empty for about 4 s and is then closed. Scripts took the first node with
a stream for the writer. Four failed on finding two, but those that took the first went on, and struck or spared the wrong node. The rigs now wait for that stream to close.

Likewise a simulation at level 72 asked for a raise to the build's own level, 83. It was refused, and only the scenario that demands a change of order noticed.

## Staged races

About 50 races need a writer that owns nothing, and homes move the stream to the owner.

| Option | Judgement |
|---|---|
| Hold them at 67 | They would never meet pins, followers or the new formats |
| Rewrite each for a home that owns and writes | Most races vanish in that case, yet owner and writer are still apart in small clusters and after each move or seal |
| A setting that turns homes off at 83 | The closest to production, but a switch in the product for tests alone. Not built |
| Run them at 81, the last level before homes | Chosen. Rows 82 and 83 change placement and routing, and nothing that is stored. Each older rule's race still fails without the rule |

The cost is that passed bodies meet only the random seeds and the tests of homes. The setting will be needed once a row above 83 changes what these races test.
It [has been built since](restoring-the-checks.md).

## The end of 0.5.0

It has level 67, as 0.6.0 and 0.7.0 have, so the level cannot keep it out. A joining node and `upgrade roll` refuse it by its version. Nothing can stop it from
joining later, since it commits its own join ([that was wrong](bugs/upgrade-node_of_0_5_joins_later.md)). So the guards that prevent a loss beside it stay, and only the writer's exception for its batches went.

Six scripts were about what only 0.5.0 could store, and now start from archives. Two were seen to show their bug on 0.6.0. The four of the store were
not, since no release had theirs. The other scripts run 0.6.0. For five of those the trigger was 0.5.0's own, so they check the promise and no longer that cause.
