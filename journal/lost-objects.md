# Telling a lost object from one that never was

## The problem

A shard's first owner found no manifest and started empty. So did the owner of a shard whose manifest was lost, and a minute later
it swept the segments that the new manifest did not list. With one manifest removed from MinIO, queries showed 0 of 500 rows and
all five intact segments were deleted. A hole in a WAL was likewise taken for a put that had never landed.

## Manifests

| Option | Cost | What it misses |
|---|---|---|
| List the shard's folder, and take a segment as proof | One listing for each new shard | A shard that has not flushed, and a folder that is lost whole |
| A marker beside the manifest | One more put before a new database's first write | A folder that is lost whole |
| Each owner commits a record before it takes writes | A commit before that first write, and a record for each shard | Nothing |
| The coordinator records, a second later, that all shards below an ID have one | One small record, however many shards there are | That second |

The last is used once the level allows, and the first until the record covers a shard. The record lists exceptions, since a shard
may be split before it was ever claimed. Its ancestors must stay exceptions too, or their missing manifests would look lost.

An owner that finds its manifest gone, damaged or older than its own writes it again from memory, after a read of the catalog's
tail has shown that its tenure lasts. The sweep after a takeover deletes nothing while a listed segment is missing, since the
manifest may be an old copy.

## WALs of the first form

These have no room to say what has settled, and a sound one has gaps. But a WAL is kept from its first unflushed batch on, and at
most eight slots are unsettled. A gap between those marks is a loss. The replay gets the slot once more, since a listing is no
snapshot, and then reads the catalog's tail, since a successor's flush would have let the WAL go lawfully.

## Replaying within memory

The first node back after a power cut replayed 16 nodes' WALs at once, and took 500 MiB of its 320. Replaying shards in turn
would not help with one predecessor that had more memory. Flushing the memtable during the replay would be wrong, because it also
held newer writes, which would then rank below the rest of the replay. So replayed rows have a memtable of their own, which is
flushed when memory is short, and fetched objects are bounded in bytes. The peak is now 156 MiB.

## Checking a bucket that is in use

Objects are deleted lawfully all the time, so a missing one proves nothing. Pinning them would need the help of every node. But an
object that was missing at one moment, and that a manifest read *after* that moment still lists, is lost. So `verify` makes a
second pass over its findings with a newer catalog and newer manifests, and needs nothing from the cluster.

## Between the store and the database

The store named an object that no replica could read, and the database mended objects that failed their checksums, but no test joined the two. The store's error reached a shard as
one more failed request, so the shard tried for ever, and `verify` stopped at it. A range past the end of a cut segment did the same. For nodes, `verify` and `repair`, such a get
now brings no bytes and the object's true version, which every reader already treats as damage. A backup still gets the error.
