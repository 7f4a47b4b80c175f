# Segments in a second bucket

## The problem

On the bundled store a write is acknowledged in under 20 ms, but 10 TB a month need three disks each. On S3 the room is there, but a write waits
250 ms or more and the WAL's puts cost $1,500 to $3,700 a month. Almost all requests are for the WAL and the catalog, and almost all bytes are segments.

## Where a segment is

| Option | Verdict |
|---|---|
| A tier in each part of a manifest | A read goes straight there. But a move is a commit, an inherited segment must be moved for every heir at once, and one inside a volume means writing that volume again |
| **The same key in both, and look in the main bucket first** | Chosen. A move is a put and a delete, and any node may repeat it. The price is one miss at the bundled store before each get from S3, about 1 ms beside 15 to 60 |

Which objects are segments is said by the caller, through `Bucket::segments`. Only a restore goes by the key, since a backup has nothing else.

## When a segment goes there

| Option | Verdict |
|---|---|
| Always straight to S3 | The first plan. An outage then stops every flush, and with it splits, planned moves and the trimming of streams, within the minute or two that memory lasts |
| Always to the main bucket, and across later | Fewest requests, since young segments are merged first. But every byte is still replicated three times, and read back |
| **To S3, and to the main bucket if that takes over 2 s** | Chosen. The mover is needed anyway, for a cluster's old segments |

The bound is on what a node's shards have in the main bucket, which it learns by listing. So it survives a restart, and needs no record.

## The bill

The mix ran for four minutes on 30 nodes, with about 425 shards, which is near the 474 that 150 machines had. The segment store was a stand-in with S3's latency. It got 7.8 puts, 1.8 lists
and 25 gets a second, which is $150 a month at S3 Standard's prices. Compaction had hardly begun; if it adds a put for every three, that is $185. Puts follow the shards that take writes, and
not the nodes or the points, so keeping young segments back was not needed.

## Agreeing on the bucket

A setting in the catalog was the obvious place. But a backup carries the catalog, so a restored copy would have found its original's segment store
acceptable, and swept away the original's newer segments as garbage. The choice is therefore an object that backups leave out, and the bucket bears its
random ID.

The first node with the flag cannot simply decide, since the others could then not read, and a mistyped canary would bind the cluster. Each member offers
its bucket's mark, and the choice is a compare-and-set once all have. A node that joins between the look at the members and that put changes the object first.

Giving the main bucket as its own segment store, under another name, would make each move a put and a delete of one object. A bucket is marked only if it
has no `catalog/` and no `shard/`.

Releases up to 0.4.0 back up whatever one bucket they are given. A key with a newline in it is the one thing that makes both fail.

## Backups

A snapshot of the main bucket does not hold segments in the other. Segments are copied first, then the snapshot is taken, and its own manifests say which
are needed. If one has been merged away meanwhile, another snapshot is taken.

The test for that deleted a segment and expected the backup to fail. It succeeded, and had it run into the earlier backup's folder it would have dropped the
only copy, as "no longer in the bucket". That had been so in one tier too. Every backup is now checked against its manifests before it replaces the last.

## What the history checker showed

Its fault at first kept the segment store paused until every node served, which a node with a cold cache cannot, so the pause lasted two minutes. No answer was wrong, but queries ran to
their limit of 120 s and did not fail with 503, presumably because each read in turn waited out its own 20 s. Reads now fail at once after 10 s of silence, and the fault ends by the clock.
