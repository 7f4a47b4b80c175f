# Where the store's CPU goes

The budget was one core for three processes under the Brightwater mix: about 300 WAL puts a second (20 MB/s), as many
deletes, 1,000 reads of the catalog's tail, and some segments and manifests. `cargo bench -p windlass-store -- mix` offers
that. Figures here are from virtual machines whose speed drifts by 20% within minutes, so only neighbouring runs compare.

## Bodies stay in the log

Our first plan kept large bodies out of the Raft log, so that they are written once. That takes two files, and so two
syncs, and a rule for a body whose entry never commits. Serving the body from the log record that carried it also writes it
once. `experiments/store-layout` times one durable 68 KiB write, paced, three rounds:

| Layout | CPU a write |
|---|---|
| A file for each body, and a log record | 666–747 µs |
| Bodies appended to one file, and a log record | 344–520 µs |
| Bodies in the log (chosen) | 297–370 µs |
| The same, overwriting a recycled file | 189–222 µs |
| The same, with `O_DIRECT` | 201–232 µs |

Recycling would save about 0.07 cores at this load. It was left out because it holds spare files and makes every stale byte
look like a record; it is the next thing to try. In an unpaced loop the same sync costs a third as much, which was misleading:
the cost is in waking up, not in writing.

The two reasons for keeping bodies out are met another way. An object is cut into 2 MiB entries, so a segment does not hold
up the WAL behind it. And a snapshot has keys only; the follower then fetches the bodies it lacks, which skips all the WAL
that came and went while it was away.

## Waking threads

The first version used 1.07 to 1.17 cores on a shared machine. In its profile, copying and checksums were about 4%. A third was the
kernel under the log's syncs, and most of the rest was sends, wake-ups and the kernel around them. So the changes were to send less.

Running the versions one after another settled nothing: on an otherwise idle machine the unchanged one gave 0.84–0.99 cores and
then 0.68–0.75, and the changed one 0.68–0.89. So two versions were run *at the same time* on one 8-core machine. That raises
both figures, but their ratio is steady over three rounds:

| Change | Cores without | Cores with | Saving |
|---|---|---|---|
| The second follower gets a batch every 25 ms | 1.17–1.45 | 1.01–1.28 | 11–15% |
| That, and no message that only advances the commit index (chosen) | 1.28–1.50 | 1.02–1.24 | 17–21% |
| On top of those, a delete waits up to 10 ms to share a put's sync | 1.07–1.20 | 0.94–1.09 | 9–13% |

Holding deletes was dropped all the same. It pays only when they trickle in one at a time, as in this benchmark. Real ones come in
bursts, and a burst can go as one `DeleteObjects`, which is one log entry.

Decided without building the alternative:

- A read is confirmed by our own message to one follower, answered from its connection's task. openraft's read index goes
  through its core on both sides.
- A connection carries one request at a time, with no task between the caller and the socket.
- The ETag is XXH3 and block checksums are CRC-32, so no body passes through MD5 or SHA-256.

Later the batches went from every 25 ms to every 85, just inside a heartbeat, and a write that has waited 20 ms now ends the gap. That is
fewer syncs, and a shorter wait when the first follower stalls.

## Round the page cache

In a bulk load the store was a third of all CPU, and its log threads two fifths of that: 16 ns a point for the kernel to clear fresh pages, 12
to copy into them, 9 to write them out and drop them. The log is now written with `O_DIRECT` from one reused buffer. That needs whole blocks, so
the last is padded with zeros and written again. Released binaries read the padding as a torn tail, so no format changed.

| Busy machine | Through the cache | `O_DIRECT` |
|---|---|---|
| 4 MiB puts, CPU seconds a GB for three replicas (`-- bulk`, six rounds each, alternating) | 5.6 (4.4–7.5) | 4.2 (3.4–4.8) |
| The mix's small puts, cores (`-- mix`, both at the same time) | 0.75–0.88 | 0.75–0.84 |

Small puts gain nothing, since their cost is in waking: about four times for each sync, and the profile of the rest is flat. What is left of a bulk
put is mostly the kernel's copies in and out of sockets. Not tried: `vmsplice` to the followers, about an eighth of the store's part, which would not
work under TLS; and summing a body once for both its blocks and its frames, about a twenty-fifth.

## Giving space back

The first rule emptied a file by copying once it was under half full and had not shrunk for 30 s. The full mix then showed
3.3 bytes a point on disk against a target of 1.25, with deleted space not yet back: files above half stayed for good, and so
did the file being written in each group. Now the wait follows the cost (40 s times live over dead bytes, up to 95% full), and
an open file with a dead megabyte is ended early. Survivors go to separate pack files; copying them to the head of the log
would mix them with new WAL and move them again and again. Most space now comes back as holes, with no copying
([saturation.md](saturation.md#giving-space-back-without-copying)).

## Failing over

A client cannot tell a paused process from a slow upload by a time-out. While a request waits it probes `/health` every
250 ms, and leaves an endpoint that does not answer within 500 ms.

openraft reports "not the leader" both for an entry it never took and for one it took and dropped, which may still commit. So
every failed proposal is an unknown outcome, and a planned hand-over would have produced some each time. The leader therefore
lets its writes finish and holds new ones until the successor has the whole log. The held ones were never proposed, and go to
the successor.

On 150 machines, losing the catalog's leader once cost 2.1 s, and so did one planned restart. Neither could be repeated on one machine, where
the figures were 0.9 s and 30 ms. These could each produce it, and were changed:

| Weakness | Change |
|---|---|
| The client's probe time-out, doubled by any earlier verdict, applied to the next stop too: 1.25 s, then 2.25 s. The history checker hit this for real, as a 7.6 s outage and a wrong eviction after a pause of all stores | It is cut to 1 s once another endpoint answers promptly |
| A process that knew the leader was down still named it in its replies, which sent a client there to wait 0.75 s more | It names only a leader that is up |
| openraft's timers wait 0.7 to 0.9 s, and 0.9 s more on a replica that has lost a vote for its shorter log, as the batched follower will | The follower with the longer log campaigns as soon as the leader's process is down. After a kill the slowest request went from 0.75–0.83 s to 0.46–0.51 s |
| A stopping process tried each hand-over once, for 0.4 s, and then left its groups to an election | It tries for up to 5 s |
| Every read of the tail waited for the client's own verdict on the dead process | [Lookups](store-lookups.md) ask the followers, and find the new leader as soon as there is one |

One more bug showed as a test that passed in 62 s instead of 4. A replacement that started within 0.7 s took over the slot before its neighbours had
marked it down, so their calls to the dead process were never cut short, and replication waited out the time-out of a minute.

## Collapse under a fleet

With 132 nodes and six store machines, a step from idle to 30 million points a second stopped all progress within a second, for
good. The stores had 7,000 to 10,000 descriptors each, and one exited on running out. Every time-out had been chosen to find one
dead process quickly, and under overload each of them added work:

| Cause | Change |
|---|---|
| Every cold node sent unknown directories to process 0 | The first endpoint is random, and a 503 moves one directory only |
| One late probe aborted all requests to an endpoint; each then reconnected and resent its body | Any response counts as life, and each verdict of silence doubles the time-out |
| 200 connections from each node to each endpoint, and no bound on forwarding | 16 in each of three lanes (catalog, WAL, the rest); 48 forwards to a peer |
| Late heartbeats started elections | Any reply keeps a peer up, a late greeting doubles its time-out, and a follower asks its leader before it campaigns |
| Running out of descriptors was taken for a failed disk | Clients get half of them, and opening a file waits |

Failover from a killed or paused process stayed at 0.7 to 0.9 s. The causes were read from the symptoms, not isolated one by one.

## A slot every 6 ms

With streams, one writer puts about 100 kB every 5 to 8 ms, so there is nothing left to group: a put already has its own sync on two replicas, and a twelfth of one on the third.
`cargo bench -p windlass-store -- slots` offers that. Run one after another, the same binary gave 1,180 to 1,810 µs a put, so these four ran at the same time on one 8-core
machine, for six rounds. About 260 µs and 2.3 switches of each figure are the store's idle cost.

| For each put | Store, µs | Client, µs | Switches in the store | Syncs | p50 / p99, ms |
|---|---|---|---|---|---|
| S3 over HTTP, to release 0.3.0 | 1,938 | 416 | 16.2 | 2.07 | 3.4 / 7.5 |
| A write channel (chosen) | 1,641 | 193 | 16.3 | 2.07 | 2.9 / 6.8 |
| That, with the third replica fed at once | 2,108 | 198 | 22.0 | 3.00 | 2.9 / 6.5 |
| That, with the third replica late and no disk thread | 1,455 | 195 | 11.6 | 2.07 | 2.9 / 6.8 |

**The channel** saves 22% of the whole. It is a pool of connections with one write at a time, so the caller's own task is what the socket wakes. One multiplexed connection would
have needed a task in between, and would have put a slot behind a manifest.

**The third replica** at once costs the store 28% more, for 5% at p99. What it really buys is that a stalled follower costs nothing. The late one is now hurried after twice the usual time of a write,
where it was 20 ms, which bounds that loss at no cost.

**No disk thread** saves 11% of the store's part, though it removes 29% of the switches: the ones that remain are the disk's own waits, which cost more. It also lets one hung disk stop
all of a process's groups and its greetings. Handing the runtime to a watchdog thread would mend that, and was judged not worth a few hundredths of a core. Both are in `experiments/store-rivals`.

**Preparing the file** was the wrong guess. We expected an append's metadata to be most of a sync. `experiments/store-layout/syncs.py`, on ext4 without a journal:

| File | CPU for a write and `fdatasync`, µs | With `RWF_DSYNC` |
|---|---|---|
| Appended | 264 | 227 |
| Allocated first | 212 | 210 |
| Zeros written ahead | 217 | 209 |
| Recycled | 193 | 186 |

Every form waits three times, for the data, the inode and the flush, since even an overwrite changes the file's time. Allocating the files showed no gain in the store itself, with a journal.

**One beat** for all periodic chores saves a switch a put, and 3.5% of the store's part (1,788 to 1,722 µs, side by side). In that run, which also had the marks and
routes that the store has gained since the table above, release 0.3.0 took 1,873 µs, and the client 197 against 401.

What is left, by `perf`: the syncs 28%, the kernel's sockets and wake-ups 30%, and our own code 30%. The last is openraft's half-dozen tasks with cold caches, and has no peak; all
copies and checksums are 4%. In the mix, lookups are a fifth of the store, half of that at the witness. A put still costs three times that of two bare syncs. Getting nearer takes a replication loop of our own.

## A paused leader

`cargo bench -p windlass-store -- pauses` stops each process for 2 s under that load. The slowest slot:

| Change | Leader paused, ms |
|---|---|
| None: greetings time out after 0.7 s, and the client's probe after 0.75 s | 920 to 1,490 |
| A follower looks at its leader when a request needs it, and a client leaves an endpoint that alone is silent | 517 |
| One group's doubt makes all look, and a lookup that finds a new leader turns puts away from the old | 240 to 330 |

The second row was two failovers in a row, the catalog's and then the stream's. Shortening the greeting's time-out would have been simpler, but readiness and placement hang on it, and short
time-outs are what made the store collapse under a fleet. Looking only on demand costs an idle store nothing, and each quick verdict turns the quick way off for 3 s.
