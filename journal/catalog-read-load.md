# A fixed bound on what the cluster reads from the catalog's store

## The problem

On 150 machines at 30 million points a second, the store process that leads the catalog served 13,000 gets a second and
was the bottleneck ([at-full-size.md](at-full-size.md)). Three rules each sent *more* to the store when it was slow: a node
bypassed a relay or keeper after 200 ms; a read that found three new entries fetched 16 more; and with a nearby store
every node read directly until a read took 50 ms.

It reproduces on one machine, and is worse than a bottleneck. With 0.2.0, 150 processes and 5,000 new columns a second,
other work on the machine slowed the store for a moment in the third minute. For the remaining twelve minutes the nodes logged
over a thousand failed tail reads a minute, and the run never ended. The same happened within a minute with S3-like latency.

## Options

| Option | Verdict |
|---|---|
| Fall back only when a relay is unreachable | A paused relay then stalls its nodes until it is evicted, 2 s |
| Always use relays | A round trip more on every query and acknowledgement; on 150 machines it took a device query from 16 to 29 ms |
| Each node spaces its own reads | 150 nodes would each wait 40 ms |
| Switch between direct and relayed on latency | What 0.2.0 did. All nodes switch together, and back |
| A share of a fixed *rate* | The right rate depends on the store, and on what else it is doing |
| **A share of a fixed number of reads in flight**, then relays, hedged to another relay | Chosen |

By Little's law, 16 reads in flight are 4,000 a second at 4 ms and 320 at 50 ms. So the bound needs no detector of overload,
and a calm cluster never meets it. Relays share their reads, so asking a second one costs the store nothing, and can be done
after 10 ms instead of 200.

## What it took to make it stable

`cargo test -p windlass-log --test log overload -- --nocapture` runs real logs in virtual time. Below, 150 nodes each read
25 times a second, which is 8,700 gets, and the store suddenly serves only 4,000.

| Version | Gets a second | Read p50 / p99, ms |
|---|---|---|
| 0.2.0 | 3,060 | 2,763 / 4,727 |
| Shares, charged by the read | 2,030 | 633 / 2,486 |
| Charged by the get; at most 2 reads open; a node that cannot catch the log in two rounds leaves it to a relay | 3,520 | 12 / 251 |
| No savings are spent after a slow read; the store is the last resort only after 100 ms | 3,520 | 11 / 190 |
| The same from a moving average | 3,760 | 13 / 78 |

The first version was little better: a read is priced when it ends, and meanwhile each node had spent its savings on
windows of 16. The next two oscillated, because all nodes saw the same slow read, rested equally long and came back together.

A read that takes longer than a commit never sees a missing entry if it asks for one at a time. That was the reason for the
window. It is now as wide as the log grew during the last round.

With gets of 300 ms, the cluster makes 860 a second (0.2.0: 3,120).

On real processes the storm that never ended now runs its ten minutes, at 1,180 gets a second on the bundled store and 450 with S3-like latency,
and no request is sent twice.

The bound is on the store, not on a relay. A second-level relay passes on up to 1,000 reads a second, so in simulation the busiest member's calls
grow from 536 a second at 150 nodes to 6,449 at 1,000. That is under 0.02 cores before sockets, and was left.

## What a roll disturbed

Two things shifted with every restart, and each shift is a new connection, three round trips, on the path of a request.

- The relays were the two oldest members, whom a roll restarts next. They also flush everything before they announce their
  drain, on their one core, while 75 nodes wait on them with a time-out of 200 ms. The p99 measured was 202 ms.
- The push tree was cut after equal counts of members. One departure moved every boundary, so the next entry reached nearly
  everybody over a new connection, later than the 10 ms that a node waits for a push before it reads the store.

Relays are now chosen by a hash of the name, and stretches are cut at round incarnation numbers. In a simulated roll of 60
nodes with S3's latency:

| | New connections | Gets a second | Read p99 / slowest, ms |
|---|---|---|---|
| No roll | 0 | 430 | 46 / 47 |
| 0.2.0 | 2,160 | 670 | 50 / 56 |
| Now | 400 | 680 | 46 / 53 |

The new connections are real, but explain 4 ms. The simulation has no CPU, so it cannot show a relay that is busy flushing,
which remains the likelier cause. A slow relay now costs each node one wait of three usual reads.

## Smaller leaks

- Every 30 s the coordinator deleted all dead packs, those replaced a moment ago too. Other nodes lag by up to three roots, so
  all 150 met a missing pack at once, and each waiting table read the root for itself. Packs now go one sweep later, and a
  node's lookups share one read of the root.
- Two overlapping reads were spaced by a timer, which cannot sleep less than 1 ms. A read of a nearby store takes a tenth of that.
- "Nearby" was undone by a slow read, so load pushed a cluster onto two relays just when it needed more. Eight fast reads in a
  row now settle it for good.
