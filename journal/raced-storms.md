# Raced storms, and what each node is sent

The project's own storm sent 250 requests a second and raced a fifth of them three ways, and 0.3.0 passed it. A firmware release is different:
5,000 small requests a second, each group of columns through 4 to 150 nodes at once. On 150 machines that gave a p99 of 8 s. Every racer asked
the one coordinator, each reply carried the newest entries, and a slow reply was sent again. `windlass-storm raced` now offers that load.

## Who merges the racers

| Option | Verdict |
|---|---|
| The table's owner, or a member chosen by the table's hash | All equal intents meet, but a release on one table has one node hear from every racer. Every node needs a connection to every other |
| Racers wait to see whether the column appears in the log | The first racer cannot know that it is the first, so everybody waits |
| A tree by sender, of about the square root of the members | Chosen. No node hears from more than about 25 of 150, and a column reaches the coordinator at most once for each gatherer |

Gatherers compare and pass on encoded bytes, and decode nothing. For racers' bytes to be equal, each leaves out the columns that it knows
to exist. That is safe only with the next rule.

A delayed copy of an intent must not bring back a dropped table. 0.3.0 prevents that by numbering each sender's batches, which does not survive
a second path through another gatherer. A wish instead names the entry that its asker had seen, and is void if its database has had a drop
since. Voiding on any change of topology would have been simpler, but then every roll would send the whole storm the old way.

A test with each node paused in turn found that a coordinator which had just been replaced for its silence became a gatherer, and cost a
second wait: 1.06 s in all. A node that loses the role is now passed over for 3 s.

## Pushes

The mix adds 50 columns a second in about 40 entries. Pushed to 60 nodes that is 2,400 calls a second, for entries that nearly no node needs
before its next query. Such entries now go to the relays only, and travel in bulk with replies. On 60 nodes the log makes 537 calls a second, of
which 314 are fetches by nodes that met a newer sequence. Entries became cheap enough to come 10 ms apart where they were 25.

It is tied to streams, not to a level. On the old write path each node reads the store after each put, and would fetch every entry from there.

## Probes

Two neighbours at 7.5 probes a second each were most of an idle node's CPU. Probing less often would have made a crash take longer to show. A probe that
its receiver holds for 0.4 s fails at once when the process dies, so it is quicker than before at a fifth of the calls. Idle, 60 nodes went from
0.44 to 0.15 cores. The first version added the hold to the failure timeout, and missed the 3 s allowed for ten nodes that are cut off together.
The silence now counts from the last answer, and the roll call runs beside the read of the tail and not after it.

## Measured

One 8-core machine held all the processes and the load tool. Each is one run unless it says otherwise.

| | Result |
|---|---|
| 12 nodes, S3's latency | p99 373 and 379 ms in two runs, of which a plain write takes 190. A cold node writes after 0.5 to 0.9 s |
| 12 nodes, bundled store | p99 49 ms. Other databases wait 1.9 times as long as when calm |
| 60 nodes, bundled store | p99 129 ms with no failed attempt. Other databases wait 3.5 times as long as when calm, with over 5 of the 8 cores busy. An earlier and shorter run had a p99 of 1.8 s and a change of coordinator, which was not explained |
| Ten times the storm | 20,000 columns a second on 12 nodes and 13,000 on 60, with no eviction. The tool's 4,000 open requests were the limit, so no wish was shed |
| The mix on 60 processes over 6 | 1.23 times the CPU |

In the storm's profile, judging and applying entries is under 5%. Loading schemas and building layouts is 14%, since each request goes to a node
that has not met its table. For the same reason each node's schema loads do not fall as the cluster grows: 50 a second on 6 nodes and 66 on 60,
until every node has met every table. Forwarding a request to a node that knows its table would end that, but costs a hop for every write, to save
2.5% of the mix's CPU.
