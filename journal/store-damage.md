# Damage on more than one store disk

## The problem

[The first design](store-recovery.md) had one rule for all damage: keep the entries that still form a chain, and treat the rest as an
old disk. That survives anything on one disk. Experiments on 0.3.0 showed what it does beyond that.

| Experiment | 0.3.0 | Now |
|---|---|---|
| One bit flips on each disk, in rows 10, 20 and 30 of 300, before a power cut | 30 rows are left | 300 |
| Two machines boot before their volumes are mounted | 50 of 100 rows, and the real disks are then told to empty themselves | No answer, then 100 |
| A bit flips in a group's checkpoint on each disk | The group starts empty and frees the bodies | The second copy serves. With both copies hit, it waits and frees nothing |
| A replacement is killed the moment it is ready | Its copy is gone, since no checkpoint named it | The copy is kept |
| One object is bad on both other disks | The replacement is never ready | It is ready, and names the object |

All but the last two are one mistake. "I cannot find it" was taken for "it never existed".

## Telling damage from a torn tail

| Option | Verdict |
|---|---|
| A persist record after each entry, and a copy of each head far from its body, as in "Protocol-Aware Recovery for Consensus-Based Storage" | Exact but for the last entry. It changes the log's format, so it would not protect a store at level 1, and it adds a second place to write to for each put |
| Any intact record after a bad one means damage | What a lone process did before. It misses a lost end, and a lost file |
| **That, and a mark: a small file outside the group's folder, with the last applied entry and its position** | Chosen. It is only a lower bound, so it needs no sync on the path of a put. 0.3.0 ignores it, and a stale one is still true |

The mark is written five times a second and synced every five. That is the window in which the destruction of every copy goes unseen.

## Repair

A record already named the entry before it, and had separate checksums for head and body, so no format had to change. Replay now finds
every intact head. From the last entry that a replica knows it had, there is exactly one way back to a checkpoint, and each step may
come from any disk.

| Question | Choice, and why |
|---|---|
| Who repairs? | Each damaged replica, for itself, before its Raft starts. The first idea was to let the replica with the best checkpoint collect the others' entries. But that one may never have restarted, and its log then belongs to openraft |
| A body that is bad on all three? | The first idea was an entry with a "lost" body, which Raft would replicate. It is not needed: an entry below any mark is committed, so it is applied straight to the state, and only its object fails |
| An entry that only this replica ever had, behind a gap? | It is dropped if both others are sure of their logs, since a committed entry was on two disks. Without that rule a power cut that tore one write out of order would stop the group |
| Correct a single flipped bit from the CRC? | No. In a 100 MB checkpoint, one in five larger errors would look like a single bit, and be "corrected" |
| Find bodies again in packs after both checkpoints are lost? | No. A pack has no heads, and holes break its sequence. The files are kept until every body has been fetched |

The three questions that a recovering replica asks go to any peer whose binary has level 2, whatever the store's level. They change
nothing, so a rollback is not affected, and a store is protected as soon as its processes are upgraded.

## Empty disks

The floor of the first design holds if one replica forgets. So a replica now records that it is *forgetful*, from the moment it finds
itself empty or short until it has caught up, and a forgetful majority waits for `--accept-loss`. The wait comes before the process takes
its slot's next generation. Otherwise the real disk, once mounted, would find itself replaced.

Two lost ends wait too, even if the third disk reaches both marks. Going on would almost always be right, but would silently lose
the last 0.2 s when it was not, and the flag costs the operator one restart.

## Files from elsewhere

A checkpoint that is copied from another group's folder passes its checksum. The replica then served that group's keys, said that its own were
missing, and freed their bodies. Logs are worse, since two groups under one leader have entries with the same IDs, and so chain.

| Option | Verdict |
|---|---|
| A new field in each file, under store level 3 | Leaves every store unprotected until it is raised |
| The checkpoint's sum in the mark | 0.3.0 writes checkpoints and no marks, so a rollback would look like damage |
| Replicas compare digests of their states, as etcd does | Finds any divergence, but only afterwards, and cannot say which of two is right |
| **A stamp where older releases do not look** | Chosen: the body of a vote that is too low to count, and the place of a chunk that no state names |

The stamp holds the store's ID, so a store that lost every roster and drew a new ID would have disowned its own files. It now takes the ID back
from its logs, which also spares its nodes a restart. Packs have no stamp. A foreign one fails the sum of each body, unless the same chunk
lies at the same offset, and the database's own sums name their cluster and object.

## What the tests showed

`crates/store/tests/store/damage.rs` flips, cuts and removes each kind of file on one, two and three disks. It passed at its first run,
and the one fault was found by rereading: a chain can lead from a later ballot past the index of a committed entry without going through
that entry, as in figure 8 of the Raft paper. Applying it to the state would have committed a dead branch. The chain must now contain the
marked entry itself.
