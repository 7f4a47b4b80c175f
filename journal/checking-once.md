# Checking that a write takes effect once

## The problem

Both checkers passed release 0.3.0, yet it could apply one write twice: a value was shown, replaced, and shown again. The
judge had treated a line as done with only once it was acknowledged, because the promises let an attempt with no clear answer
apply "at any later time". That reading also let it apply *again*.

## The rule

A line is done with as soon as any query has shown it. Whatever is sent after that, or shown by a query that starts after that,
comes later for good. Two kinds of line keep the old rule: one that the client itself sent again after an unknown outcome, and one
that went through a node of release 0.3.0 during an upgrade. The excuse is by the receiving node, not by the level, so a new node
is held to the rule in a mixed cluster too.

## The rule alone found nothing

| Workload on the true 0.3.0 | Faults | Values that came back | Stored under two names | Unrelated writes failed |
|---|---|---|---|---|
| 10 overwrites and 20 reads a second of one database's hot points, beside erasures of other tables and of its own | 7, in 37 s | 0 | In 11 of 12 renames | 0 |
| Bursts of 8 overwrites, 12 ms apart, with 40 reads and an erasure amid each | Random, for 2 minutes | 172 queries | In 51 of 52 renames | 4 |

A write that is applied twice shows only if it is read, replaced and read between its two effects, which lie about 40 ms apart.
Steady traffic seldom does all three, so the traffic comes in bursts around each erasure.

In the simulation, the code of 0.3.0 failed 30 of 800 seeds under the new rules. Most were a value under two names.

## Damage needs several victims

The first version of `lost-objects` removed one object at random. Release 0.3.0 passed it, although it takes a missing manifest for
an empty shard: the victim was seldom one that a recorded query needed. With up to 24 victims, 100 s gave 880 queries with
missing points.

## What the checks found in the new write path

No seed and no real run lost a point that had gone through a stream. The losses lay where the new path meets the old.

| Found by | Bug |
|---|---|
| 13 of 29,000 seeds | **An acknowledged write was lost, below the level.** To learn whether a put that a move overtook had been replayed, the receiver asked whether its slot lay before the end that the next owner's claim records. But that end is after the last *listed* key. A slow put can land in a hole before it, after the replay has passed. |
| 86 of 300 upgrade seeds | The first fix trusted only the last listed slot, and answered 504 otherwise. That failed writes in planned moves. |
| 1 in 30,000 seeds | **That fix could still lose a write.** A claim's end comes from a listing that several shards share. If that began after the slot and was empty, the end lay just past a slot that nobody had seen. Now the heir is always asked for the rows. |
| One real upgrade, then 3 in 25,000 seeds | **A write took effect twice.** Asked for a batch's rows, the heir showed another value, and no later slot had written it, so the batch seemed left out. The overwrite lay in the batch's own slot. Two guesses from the real run's history were wrong; the seeds showed that no put had been late. |
| One real upgrade in four | **A merged shard could not be served.** An ancestor that was split before the raise has a manifest of the first form, which does not know its range, and was taken to hold everything. No seed had split before the raise and merged after it. Now the upgrade seeds do, and 2 of 300 found it. |
| 58 of 125 upgrade seeds | A draining owner left before it had given its verdicts. Release 0.3.0 had hidden that by sending the rows again. |
| 1 in 1,000 seeds | A fetch waited for memory while holding the ended tenures whose rows filled it. |
| 2 in 1,000 seeds | A flush fetched rows for a tenure that had no manifest yet, and panicked. |
| 4 in 1,500 seeds | A line had its columns made, a retention was set, and it then got 400 and left them behind. |
| One real run | A node aborted as it exited, when timers outlived their runtime. |

## Marking rules instead of patching them

Rules used to be taken out by replacing source text and building again. Every restructuring broke that unnoticed, and CI could not
afford thirty builds. A cargo feature on the simulation's own dependency would have leaked into the binary, since a workspace build
unifies features. So the feature is off everywhere, and only the script turns it on, in a build folder of its own.

The first run of the new script showed a flaw of the old one too: a seed that fails with every rule in place seems to notice every
removal. The script now demands a clean baseline. It also showed that one check of the writer can never fail while the others
stand, so that one carries no mark.
