# Landmarks: naming the newest entry and slot

## The problem

The log and each stream end at their first missing key. An independent test lost the last objects of each after a crash: a revoked token
read again, and queries answered 200 without acknowledged rows. `verify` found nothing. A third script showed that nothing closes the bucket that a move leaves.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Answer an order after a later entry | The loss of both is as silent, and the loss of the order's own is a hole, which no repair gives up |
| A note of each stream's end with each cut | Only one writer asks for a cut, so each would need entries of its own. A backup of S3 lists the log after the slots, so the note would name slots that it lacks |
| Acknowledge a write after a second object | It doubles the puts, or the wait, of every write |
| `CLOSURE` for a moved bucket | It needs level 94, and a node of 0.8.0 clears it on any bucket that was once restored |
| One small object for each, under another prefix | Chosen |

A landmark is put after what it names, so an old one is still true. It needs no level, and older releases pass over it. Their backups copy it as a hint, perhaps from a
later moment than the rest. So it repeats the bucket's mark of the last restore, and counts only beside that.

A stream has one for each generation, which holds the hash of an entry of its time. With one key for all, a writer that woke took its successor's back.

## Refusals need repairs

A start used to pass where `repair` could not give lost entries up: after a split, a merge or a new stream, or beside a damaged manifest. Now the repair does all of those, and
the start's exceptions are gone. A shard takes its heirs' parts by the rule of a merge, with the lost heirs as its parents. Copying their segments was the first idea. But the ID of
a lost order would stay in the parts' bounds and be given out again, so they are rewritten.

## Cost

| | |
|---|---|
| An order, or a change to a table without time | One conditional put before the answer, or two if another node put the last. Concurrent ones share it |
| A stream that takes writes | A put every 0.75 s, or every 2 s on a store that charges for it. No write waits |
| A takeover | One get beside its listing, and another for the restore's mark |
| A join | Two gets |

## What is left

A slot that is lost after a crash within that interval, unless it has a [spare](spare-slots.md). If a backup has it, the seal in its place proves the loss, and a repair takes its rows.
