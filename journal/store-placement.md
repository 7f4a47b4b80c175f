# Spreading one database over all store disks

## The problem

A directory stayed on the group that took its first put, and a database's segments are one directory. Three disks of nine held
everything, growing a full store did not help it, no process could leave, and `--peers a,a,b,b,c,c` stopped with one zone. The map of
directories only grew.

## Keys

| Option | For | Against |
|---|---|---|
| Hash every key | No map at all | Each WAL put goes to a random group, so most take an extra hop, and a WAL's list asks every group |
| Ranges that split and move | Lists stay cheap | New segments all land at a range's end, so most bytes are written twice: once there, and once when they move |
| Keep keys where they are, and place only bodies | No key ever changes hands | Freeing a body needs two groups to agree, and three processes still hold every key in memory |
| **A directory's own keys stay together; those in its subfolders are hashed into 127 slices** | Segments land evenly at once, and a WAL keeps its one hop. The rule names no prefix | A list of nested keys asks every group |

These were compared by reasoning; only the last was built. A store whose groups all lie on the same three disks does not spread, so the
usual store of three pays nothing.

**Outdated routes.** A process caches routes for good. If each group kept a list of what it has given away, that list would never
shrink, which was one of the complaints. So a group keeps one number, the version of the map when keys last left it, and turns away any
request that was routed by an older one. The price is one repeated request for each cached directory after each move. The version
travels inside the log entry, since a check by the leader alone could be overtaken by the move's own entries.

**A mover that is replaced** might still have copies in flight. Each round of a move has a ticket, a group only goes forward through
tickets, and a successor never resumes a move: it asks the root group to give it up. That wastes at most 256 MiB or one slice, and leaves one
writer for each ticket.

**What to move.** The planner lowers the sum of load² / capacity, which handles disks of different sizes and groups that share disks, and
cannot go round in circles. Counting all bytes would have it chase the WAL, which is large and dies within a minute. Waiting for every
object to age would leave a new ring idle for minutes. So nested keys count at once, and the others after five minutes.

**What the first planner got wrong.** It always made the move that helped the disks most, whenever one was worth 5% of a disk. On nine
processes under steady writes it made 42 moves in a minute and a half, chasing the noise of hashing. And it ended with everything in groups 1, 4
and 7, which between them cover the nine disks exactly, so three leaders did all the work. Now evening out begins only at a difference of
20%, and of the moves that help the disks it prefers the one between the largest group and the smallest. It also read sizes from a follower,
which had not always heard of the last move, and so could move the same share twice; it asks the leader now.

| Trial, on one machine | Result |
|---|---|
| 60 million points into one database on nine processes | The fullest disk has 1.2 times the mean |
| Three full disks of 512 MiB, and three processes are added | Writes and flushes go on after 4 s |
| A live process of five is retired under writes, and then a dead one | No write fails, and the slowest takes 0.4 s |

## Replicas

Zones and retiring both need a group to change its members, the root group included.

| Option | Verdict |
|---|---|
| Order the ring by zone when the store is founded | No new mechanism, but it needs equal zones, and helps neither an existing store nor retiring |
| openraft's joint consensus | Recovery, reads and lookups all argue from exactly three replicas. Each would need a second argument for four |
| Make new groups, and drain the old ones by moving keys | The root group holds the map, and cannot move by it |
| **Pass one seat to another process, as if its disk had been replaced** | Chosen. The argument is the one for generations: the newcomer has no say until both others have stopped listening to its predecessor |

The cost is that a group has two whole replicas while the third copies, and that its Raft restarts. The former holder keeps its files
and serves them until the copy is done.

## The level

0.3.0 takes the highest level that any peer mentions, saves it and exits, and drops a log record of an unknown kind as torn. So the order
to raise is logged as a command that level 1 knows and ignores, a `Place` with no candidates. Only when that is committed does a roster
change. A process that is handed a command of level 2 saves the level before it logs the command.
