# Full, slow and hung disks

## Full

Four bulk loads had stalled with 504s, probably on a full disk. The only test set `--min-free` to an exabyte, so no write had ever
met `ENOSPC`. Reading the code with a really full disk in mind found the faults below. Each could stall a
load; which of them did is not known. The tests now run on small tmpfs mounts.

| Fault | Change |
|---|---|
| `ENOSPC` stopped the process, and a restart stopped again, on writing its vote | A write that finds no room has harmed nothing. It waits and is repeated |
| A delete needs room in the log, and its space comes back only after a checkpoint, which needs more | A reserve file, halved at each `ENOSPC` |
| Two followers below half of `--min-free` both declined a body that the leader had taken. The log has one order, so every delete behind it waited for good | A follower declines only what the group can do without: the other follower has room, or the body is on two disks already |
| A full follower heard of deletes only by a snapshot, and got one only after 128 MiB of further puts, which a full store refuses | The leader trims its log for such a follower every 2 s |
| Deletes worked, but the database could not ask for any: a drop is a put to the catalog, a reclaim rewrites a manifest, and a starting node tests a put | Small puts that replace a key, or go to `catalog/` or `cluster/`, may use the first half of `--min-free` |
| A process that was stopping would hand its groups only to a replica with room | Any live replica will do |
| A put of more than one chunk was refused before its body had been read, so the client saw a broken connection and not the reason | The rest of the body is read first |

Free space was also sampled every 200 ms, in which three replicas on one disk can write more than the 128 MiB of margin. A leader
now looks before each large put. Followers were overlooked, until the test of one full replica failed on two busy cores: the follower went from
`--min-free` to the last byte in 165 ms, and could then not log the deletes that would have freed it. 52 further runs did not repeat that. With the
samples 600 ms apart, six runs of six failed, and none of six once followers looked too.

A whole cluster on one 700 MB file system was then loaded until it was refused. Queries went on, a database was dropped, and writes were
acknowledged again 10 s later.

**The size of the reserve.** A fixed 64 MiB was the obvious choice, but it would add 15% to the disk space of a store with 360 million
points. So it is 512 KiB and a checkpoint's worth, and grows only when the disk is nearly full. If another program takes all
the room in one instant, with bodies in flight, those can use up the small reserve. The store then waits until someone makes room.

## Slow and hung

A leader applies an entry, and so acknowledges it, only once its own disk has it. With a hung disk its heartbeats went on, nobody
campaigned, and its groups took no writes until an operator stopped it.

| Sign of a bad disk | Verdict |
|---|---|
| A sync takes over N ms | Any N that helps is met by all three when they share a disk or a bad minute, and the lead then goes round in circles |
| Followers time out a leader that commits nothing | They do commit: two followers are a majority. Only the leader is behind |
| **An entry is committed and the leader is still waiting for its own sync** | Chosen. It means exactly that both other disks are faster, and needs no figure for what is normal |

Four such sightings among 16 looks, 100 ms apart, make the disk slow. A sync that is 2 s old makes it hung, which also holds for a
follower. The process then greets the others as *draining*, a flag that 0.1.0 already acts on in the right way, so no message changed.
The hand-over does not wait for the writes in flight, which could not finish; they are answered as unknown, and the client settles them.

Only leading again shows whether a slow disk has mended, and each try costs half a second of slow writes. So the wait doubles from 5 s.

The test of a crawling disk failed once in five, because the process had lost the first election and was only a follower. That showed a second
fault: its leader offered it the group back every 3 s, and held all writes for 0.4 s each time. A usual leader must now keep up with commits at three
looks in a row, and failed attempts back off. The batched follower also stops resting while it is ahead of the other.

With a real ext4 file system frozen under the catalog's leader (`fsfreeze`), the slowest put took 0.43 to 0.50 s in three trials.
On a disk that three replicas and other heavy writers shared, one of a handful of long runs gave a verdict of slow. That costs a hand-over.

The tests stop a process's log threads with `ptrace` and leave the rest running, which needs no privilege and no hook in the product.
