# Streams that are there before the load

## The problem

On 150 one-core machines, a writer that got far more than 2 to 3 MB a second stalled for seconds. Release 0.4.0 began with one stream and
divided it by its load, so a new cluster that got the whole mix failed requests for 5 s, and for 25 s with S3's latency. A roll had the same
rush at each hand-over. At one start under full load, 70 healthy nodes were evicted.

Reading the code for what a new writer does in its first second found three bursts, where the first guess had been one.

| Burst | Size on that fleet, computed | Now |
|---|---|---|
| Every member connects, twice if the writer is also its relay | 300 handshakes | The next writers are named in the catalog, and members connect over 0.6 s beforehand |
| It reads the indexes of the last 75 s | 125 summaries of 48 kB, or 6 MB | The last writer sends them, in 0.4 MB. After a seal they are still read, the last 128 slots first |
| All of the cluster's load, until it has divided | 26 MB a second | The streams are open already, and new databases go to them in turn |

They were changed together, so their shares are not known.

## How many

| Rule | 6 nodes of 8 cores; 60; 150 of one core | Against it |
|---|---|---|
| By the load alone, as before | 1; 1; 1, and 19 to 38 under the mix | The rush |
| One for each 20 members times a node's cores | 1; 1; 8 | Built first. Writers then took on the parsing and planning of referred requests |
| **The square root of the members over a node's cores** | 1; 2; 12 | Each busy stream makes its own puts |

The coordinator goes by its own cores. A cluster of mixed sizes can set `--streams`.

## On S3

A stream needs about ten puts a second for a p99 of 250 ms, and those cost $130 a month whatever they carry. Gathering batches in a tree
before two writers would separate connections from puts, but not bytes: whoever puts a slot must receive and upload all of it, and a part of a multipart
upload is billed as a put. So the bytes had to shrink, which [packed rows](../crates/stream/README.md) did, to 1.9 MB a second for each of four writers.
Four streams stand there. If the load opens more they share the puts of four, so the wait rises and the bill does not, until there are ten.

## Who takes over

The newest member was the heir, because a roll has passed it. But it changes with every restart, so nobody can connect to it in time. Choosing
the third newest needs no record, and would have every member connect to every newcomer. Reserves in the catalog cost one entry for each change, and also serve as
the peers to which a silent writer is reported.

## Evictions that spread

Every eviction in the fleet's logs gave the same reason: neither the prober nor its witnesses reached the node. An inquiry called all 150 members,
mostly over new connections, and then asked the same three witnesses to connect to everybody who had missed it within 0.4 s. That this overloads
the witnesses is inferred, and was not traced. An inquiry now calls a dozen members first, gives a witness eight addresses, and waits 3.6 s more if over 12 are silent.
Ten neighbours that are cut off together are still replaced within 3 s, but only after the first look was cut to 0.1 s.

## When every member writes

Under a bulk load on small machines the streams divide until no member is free, and the heaviest then kept its load. A shard may only move to a
newer stream, so a heavy stream that is the newest opens another on the light member, which folds its own into that. This has a test in one process, and
was not timed. Sending each shard's rows through its own owner would save one of three hops there, and was not built.

## A stream that drowned its writers

In a rehearsal on the fleet, a storm left 41 streams, and the least load that divides one had grown with that number to 14 MB a second. One stream was then
more than a machine could take, and was sealed every 4 s for 70 s. The same rule made streams look light enough to fold into, and it counted those that were already folded.
Now only a burst is judged by the number, and a load that lasts 2 s is not. A second seal within 20 s divides the stream in the same entry, since a writer that is drowning may never get to.
