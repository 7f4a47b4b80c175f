# A store that heals itself

With a zone down, one crash of a store process elsewhere stopped every write until the zone came back: 1,613 failed writes in one run of `zone_loss.py --then-restart-store`.
And a dead process left its groups on two replicas until somebody acted.

## Starting beside one peer

A replica may come back on an old copy of its disk, and must then not vote as if it had forgotten nothing. Call the survivor A, the one that restarts B, and the one that is away C.

**No protocol does it from disks and messages alone.** The store promises to serve with any one process away. Take two histories.

1. C is away. B is silent for a while, and then starts on its current disk.
2. C is away. Then A is cut off and C returns, so B and C must acknowledge a put. B's disk is put back to before that, C is away again, and A's links return.

A sees the same in both, and B starts with the same bytes. Serving in the first loses the put in the second. So B needs an input that no copy of its disk has.

| Option | For | Against |
|---|---|---|
| The disk notes the kernel's boot | No cost | A volume can be put back within one boot. Unsafe |
| A and B agree to refuse C until A releases B | Works after a power cut, even on an empty disk | It gives up history 2: B and C could not serve. It moves the outage |
| A memo in shared memory, written when an entry is queued | One hook, under the log's lock | A crash under load leaves the memo ahead of the disk, with entries that nobody has |
| **The same, written after each sync and before anybody hears of it** | A current disk always reaches the memo | A restart of the machine leaves none |
| **The operator's word** for that last case | | It is as safe as the operator is right |

The memo alone does not show that no run on another machine came between. Peers already had tickets for parting words, which change whenever they are surveyed. The memo holds those, so there is no new message, nothing new on a disk,
and no new level. The model showed why a clean stop must remove the memo: a run that claims the word passes through one peer only, and the other's ticket would still bear the old memo out.

A second reader found that a trusted run passes through one peer too, so the other could bear out an old copy for ever. Such a run now surveys that peer when it returns. Until then it rests on
the operator, as the runbook says. The model leaves trust out, and this has no test.

A snapshot of a whole machine with its memory defeats the memo. It equally revives a running process, which no rule here survives.

The memo costs one `pwrite` to memory for each sync, and two small calls for each group every 2 s. Neither was measured. A killed process leaves a page for each group in `/dev/shm` until its next run.

## Spares

| Option | Why not |
|---|---|
| A `--spare` process that takes a dead one's `--index` | Nodes do not have its address, it sits idle, and it would judge death from outside |
| Retiring a dead process unasked | An index cannot be used again, so a long reboot would cost a machine for good |
| **Passing its seats as if they were crowded** | Chosen. It is the change of seats that `seats.pml` checks, and older releases follow it |

Every process beyond three is thus a spare, and carries load meanwhile. One that returns is short of seats, and takes them back, its own group's first. Ten minutes outlasts a reboot, and is not tuned.

## Resting a zone

A cordon must move the store's leaders too. Keeping that in the store would need a level and a way to end it. Instead the order lasts 10 s and the database repeats it, so the catalog is the only record.
To its peers a resting process looks like one with a slow disk.
