# Large puts beside slots, and the store's own bytes

## The problem

Spikes in the time of a write coincided with rounds of reels. A large put is cut into parts of 2 MiB so that small ones pass between them, but that holds for one put.
A round of reels is four puts from each writer, and flushes add more. Each has a part in its group's log, and a slot waits for them all.

## Options

Three writers put 100 kB every 8 ms into three store processes on one disk. Every 2.4 s, twelve puts of 8 MiB came at once. Four rounds in turn, on 8 cores of a busy machine whose disk stalled by itself for seconds in two runs, marked *.
The client was a script. `cargo bench -p windlass-store -- beside` offers the same puts to one writer.

| Variant | A slot's p99, ms | The twelve puts, median ms |
|---|---|---|
| As before | 3,669*; 91; 48; 46 | 175; 243; 158; 171 |
| **One part at a time in each group** | **18; 55; 29; 23** | 141; 174; 205; 207 |
| That, with parts of 512 KiB | 1,689*; 143; 36; 56 | 497; 296; 306; 346 |
| That, and a rest as long as each part took | 36; 35; 20; 13 | 383; 551; 483; 691 |

Taking turns halves the tail and costs the large puts little. Smaller parts were the wrong guess: each has its own sync, so the burst lasts twice as long and catches more slots.
The rest is best for slots, but leaves about 190 MB a second for large puts, and the utility mix with an undo window needs 130 of those.

A put's last part takes its turn too, which the table's runs did not have. Turns are taken only while slots pass through the process, so a restore or a backup's copy has the whole disk.
They have since become [one for each process, with a rest after a slow part](writes-seconds.md#what-was-changed).

## Checkpoints

A group's checkpoint writes about 250 bytes for each key, in two copies. It was due every 2 s once 256 bytes a key had been logged or freed. So from some tens of thousands of keys on, which a day's past has many times over,
the store wrote as much in checkpoints as in bodies. That is computed: the longest run measured had 3 MB of checkpoints on a replica.

A checkpoint now also waits 250 µs for each key, which is a megabyte a second. The wait ends at 256 MiB, since a restart holds all the log since the checkpoint in memory.
So a group of a million keys under the whole mix gains nothing. That takes a replay that leaves bodies on the disk, or checkpoints of only what has changed.
