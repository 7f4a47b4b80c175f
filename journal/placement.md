# Spreading uneven load

## The problem

Bulk loads reached 66% of linear on 30 machines, with the median machine a third busy, and their rate swung between 5 and
32 million points a second. We blamed slow splitting. That was half of it.

**The load was at fault too.** It went through the senders in the order of their creation: first one for each database, then
the overflow of the few hottest, then hundreds that send one line each. So it swept from one hot spot to the next, and no
placement could follow. It now shuffles them.

## Splitting and balancing

Measured on the paused clock (`uneven_traffic_is_spread_within_25_seconds`): 30 nodes, 60 databases of Zipf sizes. The figure is
the busiest node's load over the mean, which is what limits a saturated cluster.

| | 5 s | 9 s | 17 s | 41 s | 71 s | Shards at the end |
|---|---|---|---|---|---|---|
| Before | 3.52 | 1.76 | 1.33 | 1.29 | 1.23, still moving shards | 106 |
| After | 3.55 | 1.62 | 1.23 | 1.23 | 1.23 | 100 |

- A meter forgets in 20 s and began at zero, so a shard that had just moved or split read 40% of its load after 10 s, and
  drew more shards to its owner. The time before the meter existed is now left out. Doing that from the first second would take
  an agent's one batch in ten seconds for ten times its rate, and shards never merge, so the window is never under 10 s.
- For those 10 s the steward credits each half of a split with half of its parent's load.
- Members could differ by 40% of the mean, which leaves the busiest about 25% above it. Moves cost a flush and a cold cache, so
  that stays for a cluster with time to spare, and narrows to 15% from 1.7 million points a second a node.

What is left of the 1.23 is mostly the weight given to idle shards, which is large beside this test's small load.

## Connections

Each request goes to a random node, so each node comes to call every busy owner: 220 to 260 connections at 150 nodes.

| Option | Cost | Verdict |
|---|---|---|
| Leave it | At 1,000 nodes up to 3,000 each way, and a keep-alive on each every 4 s | Grows with the cluster |
| Forward through a grid, 2√N connections | Every batch is copied once more, and a dead forwarder fails calls between healthy nodes | Not built |
| Keep the 384 most recently used | A call to a rarely used owner pays for a handshake | Chosen |

The first version asked a connection to close and let it check that no call was waiting. A caller that had just taken it from
the pool would then have failed, and a failed probe starts a roll call. Now the pool lets go only of connections that nobody
holds, and a connection closes when it is dropped.

The coordinator and the relays are still called by everybody.
