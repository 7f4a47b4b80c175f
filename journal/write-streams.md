# Write streams

[The skeletons](write-path-skeleton.md) chose the design: receivers log through a member that writes a shared stream, and owners follow.
This is what building it in the product taught. [docs/streams.md](../crates/stream/README.md) describes the result. Figures are from single
runs on shared hosts unless they say otherwise, and CPU is compared only within a table.

## What it bought, and what it did not

The mix on 6 nodes and 3 store processes, on one 8-core machine, with no roll.

| | Cores: nodes + store | Write p50 / p99, ms | With new schema, p99 | Device query p99 |
|---|---|---|---|---|
| 0.3.0 | 2.05 + 0.60 | 26 / 51 | 60 | 7.6 to 8.0 |
| Streams, first working build | 2.67 in all | 8.0 / 19.7 | 39 | 8.8 |
| The skeleton of the same path | 0.44 + 0.29 | 5.8 / 11.6 | | 2.6 |

The wait fell to a third, and the CPU did not fall at all. **The guess that messages were most of the cost was wrong for this
machine.** 0.3.0 hid its messages behind a linger of 40 ms, and made about as many puts as one stream does at 5 ms. So the
stream spends its saving on latency. What remains is a flat profile, 70% of it in user space: queries 30%, flushes 12 to 17%,
parsing and inflating 14%, the stream 12%. The same code is three to ten times cheaper in a hot loop. Each node is woken for
one request at a time with cold caches, and the product's path through memory is far longer than the skeleton's.

If that is the bottleneck, laying the code out better should help, so three builds were tried. Each ran on a machine of its own,
in turn with 0.3.0 and a plain build from 13 minutes later, twice.

| Build | Its cores | Plain build | 0.3.0 |
|---|---|---|---|
| Thin link-time optimisation | 2.85, 2.81 | 2.95, 2.89 | 2.90, 2.76 |
| Fat, with one unit of code generation | 2.56, 2.49 | 2.41, 2.69 | 2.61, 2.52 |
| Profile-guided, trained on the mix | 3.24, 3.31 | 3.70, 3.70 | 3.57, 3.57 |

None was adopted. Link-time optimisation is within the noise, and takes 15 to 30 minutes to build on 8 cores. The profile-guided build saves
11%, which supports the guess about caches, but each release would need two builds and a training run. It is the first thing to try next.

## Rows are pulled, not pushed

An owner fetches rows when a query needs them, or when the writer says that 128 KiB have gathered or 1.5 s has passed. Pushing each
slot at once cost the skeleton nothing on 6 nodes and 11 to 16% on 60. Pulling also settled three other problems, so only it was built
in the product:

- A query must ask the writer how far the stream goes in any case. Its reply can carry the rows.
- An owner that is short of memory stops fetching. That is flow control with no credits.
- A new owner needs no subscription. It asks from the place in its manifest.

The price is a hop in every query, and memory in the writer. At 55 MB a second that memory held slots for barely over a second, so
small shards were announced after their rows had gone, and owners made 2,000 small gets a second. The wait now shrinks to a third of
what the writer can keep.

## The tail is read before the put

Reading beside the put saves one round trip: 3 ms at the median and 8 at p99 in the skeleton on 150 machines. [The models](../models/README.md)
show three obvious forms of it to be unsafe. The safe one makes every drop, rename and delete wait for every writer, and every query
wait until the writers know what it shows. That puts a new dependency into the query path to save a fifth of a write's time, so it was not
built. On the bundled store the read is a lookup on a standing channel.

## Both ways in the product

For 0.5.0 both choices were tried in the product, by [a patch](../experiments/stream-choices/README.md). Each ran twice, in turn, under the mix on 6 nodes
and one 8-core machine. The two plain runs differ by more than most of the variants do.

| Variant | Cores | Write p50, ms | Write p99 | Latest reading p99 |
|---|---|---|---|---|
| As built | 2.26, 2.57 | 6.9, 8.3 | 16.0, 20.9 | 7.1, 9.7 |
| The tail is read beside the put, which is unsafe | 2.34, 2.51 | 6.5, 7.4 | 15.3, 18.4 | 7.3, 9.7 |
| Owners get every slot at once | 2.79, 2.55 | 9.7, 7.6 | 24.2, 19.6 | 11.8, 8.8 |
| `--wal-linger 2ms` | 2.78, 2.79 | 6.7, 7.8 | 29.8, 26.0 | 15.8, 13.4 |

Hiding the read gains 0.4 to 0.9 ms at the median here, and that is the most that a safe form could. One more safe form was found: the bundled store takes a put only
if the catalog still ends at the slot's stamp. It holds in the model, and was not built. The mix commits about 50 entries a second and a writer hears of each some
3 ms late, so about one put in seven would be turned away and sent again. That lowers the median and raises the p99, which is what the gate is on.

Rows at once gained nothing that shows, since a query must still ask how far the stream goes. That variant tells the owner, which then fetches, so a true push would
have half its messages. A shorter linger made the p99 worse.

## 150 one-core machines

These machines' traffic goes through a tunnel on their one core, so a message costs about as much outside the process as inside.

| Design | What happened under the mix |
|---|---|
| Divide a stream above 32 MiB a second; a full writer refuses | The mix is 26 MB a second, so there was one stream. Its writer's process got 17% of the core, and spent that on receiving 1,200 batches a second that it then refused. Pings went unanswered, and it was replaced seven times in 40 s. 0.135 million points a second |
| Receivers hold writes in a window; a writer also divides when it runs or waits for a core 45% of the time | 3.0 million points a second on 19 to 24 streams. Write p50 36 ms |
| The same, when the level rises under load | All owners switched within 0.4 s, onto one stream. It collapsed as before. Each change of writer then let a burst loose, which looked like load and divided the stream again: 78 streams, 13,700 failed attempts, 25 s |
| Owners switch 0.3 s apart; past 12 streams, the load that divides one grows with their number | 163 failed attempts in 9 s. But queries of shards that had not switched were slow too, which a ramp could not explain |
| The first writer had also become every node's relay for tail reads, and each old WAL put takes one. Writers now take that role only once every shard has switched. A new writer also gets 6 ms of patience for each member | No failed attempt; slowest write 1.06 s |

A roll of all 150 on streams was run once with that patience and once without. The later run also divided by batches and had the store of 0.3.0, so the gain is not its alone. Without it, 1,091 attempts failed: a draining writer hands over to the
newest member, every node connects to that at once, it is sealed for its silence, and the rush moves on. With it, one failed.

The raced storm has few bytes, so it never divided a stream. Counting each batch as 8 KiB took its medians from 676 ms to 90 for new columns, and from 387 to 35 for
other writes. Its p99 stayed at 2 to 4 s, and failed attempts went from 1 to 713 and 23,825 in two runs. After the worst, 16 nodes did not answer a request for their
metrics, and their logs were not kept; after the other, all did. Dividing in a rush is itself a rush. Streams that are opened before the load, by the number of members, were not tried.

The first two changes were made together, so their shares are not known. CPU time alone was no use as a signal: the starved writer used
little. The kernel's count of time spent waiting for a core is what shows it.

## Bugs that the simulation found

| Bug | Rule now |
|---|---|
| A draining owner left before it had given its verdicts, so a planned restart gave 504 | It waits for them, and a receiver waits 100 ms after the news |
| A flush waited for a stream after its tenure had ended, and then held a lock for ever | Catching up ends with the tenure |
| An inquest took a slot below the end of the next owner's claim for replayed. That WAL may have holes: the put landed after the replay had passed it, and an acknowledged row was lost. The first fix still trusted the claim's last slot, and one seed in 30,000 lost a row by that too | No slot below the end is certain. The heir is asked for the rows |
| On real processes, a batch that had been replayed and overwritten was sent again, and took effect twice. Two guesses were wrong: logs deleted during the search, and a second move. The search for overwrites began at the next slot, and the overwrite was in the same one | It begins at the batch itself. Only a missing value proves that a batch was left out; an unexplained one gives 504 |
| A row whose table was dropped after its verdict was taken for erased before it showed, and was written again | If the drop may be later than the verdict, the client gets 504 |

The inquest exists only for the old path. Its WAL has no batch IDs, so when a shard moves during a put, sending again might apply a write
twice, and answering 504 would fail requests in every roll from 0.3.0. So the receiver finds the batch in the WAL by its checksum.

## Rows with many tags

On rows of 10 tags and 10 integers, Windlass takes 2.7 million points per CPU-second before and after streams, and ClickHouse 2.4 to 2.5.
By calculation a row is about 170 bytes, of which 110 are its series key, and each is copied to the writer, to three replicas and to the owner. Half of the CPU
is the kernel's, a quarter of that the first touch of memory. Checking keys took 7%, and is now done in one pass; that gain was not timed. The cure is to
send each key once, by a dictionary or by compressing a batch. Either is a new form of slot. [Both were tried later](packed-rows.md), and the bytes proved not to be the cost.

## The cost in bulk

A 9-second bulk load fell from 10.3 to 6.8 million points per CPU-second, and one four times as long from 8.4 to 8.1. In the short one, first touches of
memory were 17% of all samples against 3%. The first guess was that the allocator returned freed slots to the system too eagerly, but
`MIMALLOC_PURGE_DELAY=-1` changed nothing (6.8).
