# One correction of old rows makes the judge reject a sound release

Script: `tests/bugs/upgrade/bug_one_correction_turns_sound_release_back.py`. It is what [the fix for overwrites](../bugs/upgrade-overwrites_turn_sound_release_back.md) leaves.

An answer changes once under an owner on trial, and stands for three windows. A release that rewrites values wrongly at its first flush shows just the same, to every
query. It takes most of the asked tables that the new nodes own. A second roll passes unless it meets another overwrite.

| Rejected on paper | Why |
|---|---|
| Ask an old owner | It reads what the new one stored |
| Wait longer for a second change | A wrong owner serves for as much longer, and an upgrade by a script may pass its soak meanwhile |
| Ask the owner when the rows were written | That takes the word of the release on trial |

**Tried: let the stored files or the counters show the correction.** Unlike an owner's memory they outlast a move, and earlier releases list them too. Three
databases each had two flushed tables of 20 rows, took one more write, and were flushed again:

| The write | New row in `system.segments` | `system.usage` |
|---|---|---|
| Corrects the asked table | 98 bytes, 1 series, 20 points, over the asked span | 2 writes, 2,158 bytes |
| Corrects the other table | The same in every figure | The same |
| A late line for the other table, and a fresh one for the asked one | 2 points, over the asked span | 2 writes |

So a rule that excuses the first also excuses a wrong owner beside the other two. The span ends 5 s before the newest row, so one lagging device is
enough. That would let wrong releases pass, to spare sound ones a second roll, and it was not built.

## Proof that no fix exists

A judge must do two things: pass a sound release whatever clients write, and turn back one that changes rows which no client has changed (U11, and
`bug_wrong_owner_passes_soak.py`). Grant it more than it has: every answer, counter and log line of every node, and every byte in the bucket, at all times.
It cannot see inside a client's connection, and it cannot hold writes back, since a roll fails no request. Take two rolls from one state, with the same timing.

| | Release on trial | As in the script, a client sends to a node on trial |
|---|---|---|
| 1 | Sound | Lines *L*, which correct the asked rows |
| 2 | Its parser takes one table's name for another's | Lines *L'*, as long as *L*, which name another table |

1. The parser makes the same batch from *L* in roll 1 as from *L'* in roll 2.
2. All else that a node does follows from that batch and the body's length. So the two clusters are in the same state from then on, byte for byte. That includes any
   record of writes that a receiver could be made to keep, since the release on trial would keep it.
3. So any judge sees the same in both, now and in whatever it goes on to ask, and gives both the same verdict.
4. It must pass roll 1 and turn roll 2 back. So every judge is wrong in one of them.

Test writes of the judge's own do not help: the faulty parser may be wrong only for a name that the judge never uses. Nor does asking about rows that only the judge
writes, which passes roll 2.

What is left is which way to be wrong. Turning roll 1 back costs a second roll, and no request fails. Passing roll 2 leaves wrong values in the data. The judge does the first.

## Second attempt: ask the feed

The proof holds, but asks too much. Its faulty parser is caught only if a late line happens to land in the ten seconds that are asked about, and passes in every other roll.
Giving up that chance costs little. A wrong *owner*, which the check exists for, can be told from a correction by the change feed, since that comes from the streams.
[That is built](../bugs/upgrade-correction_or_delete_is_blamed_despite_the_feed.md), and fixes every roll from 0.8.0 on.

The script rolls from 0.6.0, whose level has no feed, and it still shows. Serving the feed below its level would need the old writers to keep and hand out their slots, which they do not.
Asking fresh questions does not help either: the wrong owner's values would become the new baseline.

## Third attempt: ask the audit trail

It has every delete, at every level, so [those are fixed](../bugs/upgrade-delete_below_the_feed_turns_sound_release_back.md). It has no writes.

**Ended.** 0.9.0 rolls only from 0.8.1. The script now starts from that release, and holds.
