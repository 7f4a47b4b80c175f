# A shard that cannot go on

Release 0.4.0 had three ways in which one shard's trouble reached all the others on its stream.

## It held the floor

The floor is the first slot with unflushed rows, so a shard that lacked its manifest kept every later slot: 54 GB an hour under the mix.

| Option | Keeps | Against it |
|---|---|---|
| Copy its rows into an object that its manifest lists | Only its rows | The commonest stuck shards have no manifest to list it in, or a damaged slot that cannot be copied. A second kind of log for owners, `verify`, `repair` and backups to know |
| The same, listed in the catalog | Only its rows | Still a second kind of log, and a damaged slot must stay under its key for a backup to mend it |
| **Leave the floor, and free the runs above it** | The slots that it has rows in, others' rows included | Up to the 1.5 to 3 GiB that the stream held when the shard stopped |

The third was built. Its writes are refused once it is stuck, so what it keeps does not grow. Every reader already went by the catalog to tell
a trimmed slot from a lost one, and now asks `is_trimmed` where it compared with the floor. One rule is new. An owner passes over a
floor only by a catalog in which its tenure lasts, but it is never told that it passes over freed slots. So it drops an answer
if the stream was trimmed further than the catalog by which it asked.

## Two lost slots in a row stopped every shard

Each slot repeated the index before it, and every 64th the last 63. That left the end of each generation, and a lost summary.

| Option | Bytes a slot, computed for the mix | Survives |
|---|---|---|
| Repeat the indexes at distances 1, 2, 4 ... 64 | 1.4 kB, and 17 kB with small requests | Only some patterns: a run of three with one slot after it is not covered |
| A filter of the databases since the last summary | 128 | Any run, but it blames about 150 databases for a pair that held 12 |
| **The last 128 ranges written, each with its last slot** | 1.3 kB at most | Any run that one intact slot follows. It names exactly the ranges of the run as a whole |

## A poison batch felled each owner in turn

Counting claims alone cannot find the culprit, since all of a dead owner's shards are claimed together. Trying one shard at a time in
the node itself would find it at the price of two more deaths, which is a whole cluster of three. So a panic is caught on the spot and
costs no node, and anything worse costs two before the rows go to a child process. A shard's first claim is not counted: otherwise the
first crash of a young cluster would start a child for every shard.
