# Sending the rows with the scan

Before an owner scans, it asks its stream's writer how far the stream has settled, and gets the rows that it lacks with the answer.
[That was chosen](write-streams.md#rows-are-pulled-not-pushed) over pushing every slot. On 150 machines those fetches were 1,250 calls a
second, at about 330 µs for each wake-up. Since short queries are [referred to the writer](../crates/stream/README.md), the owner was asking the very
node that had just called it.

| Design | Messages between nodes for a query | Verdict |
|---|---|---|
| Pull: asker to owner, owner to writer, and back | 4; 6 when referred | Kept where the asker is not the writer |
| Push each slot to its owners | The same: the owner must still learn that it has the last one | The skeleton pays 11 to 16% for it on 60 nodes |
| **The writer asks, and sends its answer along** | 2; 4 when referred | Built |
| A triangle: asker, writer, owner, asker | 3 | Not built. It needs messages with no reply, so nobody could tell the asker of a failure |

## Why a guess is enough

The writer does not know where the owner is. It knows which rows it has handed out, so it sends those after them, and says from which slot
that is complete. An owner that has not come that far passes the push over and fetches. So a scan that is lost or overtaken costs a round
trip and never a row. The simulation stages that race.

Two things follow from its being a guess:

- Pushed rows still count as waiting. If they did not, a scan that was cancelled on its way would leave an idle shard's rows unannounced,
  and they would hold the floor. An owner with over 512 KiB waiting gets no push, since it may be paused.
- A fetch serves every scan that arrived before it began. A push serves only its own, because its mark may be older than the others.

## Referring queries in a small cluster

With pushes, a referred query takes as many messages as a plain one, and is planned on a thread whose caches are warm. So referring was
tried below its threshold of 8 members. Two clusters of 3 nodes ran side by side, at 0.4 of the mix each:

| | Nodes' cores | Latest reading p50; p99, ms |
|---|---|---|
| Planned where they arrive | 0.56 | 1.3; 5.2 |
| Referred | 0.56 | 1.4; 5.8 |

It gains nothing there, and loads the one thread that every write passes through. The threshold stays.
