# Backing up a bucket that is in use

## The problem

A plain copy is not a backup. A manifest names segments that compaction deletes a moment later, the WAL above its watermark
goes after the next flush, and the catalog must be at least as new as both. At 300 puts a second no two listings agree.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Copy in a safe order: manifests, data, catalog | An object can be created, named by the copied manifest and deleted between two listings, unnoticed |
| Repeat until no manifest changed during a pass | Sound, but stops converging as shards multiply |
| Have the backup parse manifests, and shards hold their deletes | Works on S3 too, but puts a second reader on every format and a new state in every shard |
| Have the store freeze one instant of all keys | Chosen |

One instant of the bucket is what the database would find if all its nodes crashed together, and it already survives that. So
the backup knows no format, and cannot fall behind one.

Groups have no common clock. Each leader notes its state (a constant-time clone) and holds writes; when all have, each gives
its position by a linearizable read and resumes. If no position moved, the noted states were current together. The pause only
makes that likely, so a time-out or an election in the middle costs a retry and never a wrong backup. While any process has a
snapshot open, none forgets deleted chunks.

The snapshot is served as a folder, `.snapshot/NAME/`. A bucket name such as `windlass.NAME` was the first idea, but pointed
at S3 by mistake it would have sent requests to a stranger's bucket.

## Without snapshots

On S3 the second option turned out to be enough for a cluster that flushes now and then, once the WAL is left out of the comparison. If the manifests,
the segments and the catalog are the same in two listings, they did not change in between. Meanwhile the WAL only grew, and any whole beginning of it
goes with them. One listing of the WAL is not such a beginning: it can pass a slot just before that lands, and then show a later slot which counts on it.
A second listing fills those holes. Copies are kept from one look to the next, so each look is short.

That needs a lull as long as two listings, and 400 shards that flush once a minute leave none. Streams lift most of it, since a slot is deleted only after a
floor in the catalog says so. While no floor or other event is committed, each database can be caught at a moment of its own, and the WAL listed after them all.
Entries that only add tables and columns are let through, which is the one thing that the backup asks about a format.

Floors come every few seconds, so a bucket whose listing takes much longer than that needs many looks, or a pause in writes. Pins that every deleter honours
would lift that too, at the price of a new state in each of them.

## One database

Its objects hold database, table and shard IDs, which the running cluster has since given to others. Rewriting them would be a second writer of every format. Instead the command runs
an ordinary node on the backup, with its writes kept in temporary files, and sends its rows to the cluster as line protocol. That is slower than copying
segments, and it reads every format that a node does.

## Running it again

A listing gives each object's version, so an unchanged object costs nothing. Manifests change under the same key, and the last finished backup needs the
old form until the new index is in place. Naming files by their checksum would have solved that, but no earlier release could then restore the folder.
So a changed object waits in `incoming/`, a reader looks in both places, and the files are moved once the index is committed.

The old index had no end mark: cut by a quarter, it restored with exit 0 and rows missing. The new one ends in its own checksum. An old one is checked
against the files beside it.

A restore used to put the catalog last, in the hope that an early node would find no cluster. It founded a new one over the data instead. Now a marker goes first,
under a key that also stops nodes of 0.3.0. A bucket with the marker has never been served, which is what makes it safe for a second restore to update it,
and so to move a cluster with a short pause.

A request for a snapshot can reach the wrong process behind a load balancer. Forwarding it needed a new message between store processes. Answering 503 and
closing the connection needs none, and the client's pool soon holds only connections to the right one.
