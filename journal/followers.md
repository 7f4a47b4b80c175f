# Followers and query nodes

## The problem

Only its owner answered for a shard. With one hot table on six nodes of one core, the owner's core was full and the others' half idle. Analysts' scans ran on the nodes that took the writes.

## What makes a follower right

An owner may pass over trimmed slots because only its own flush lets them go. For a follower that is false, and `models/stream.pml` loses an acknowledged write in
308,453 states if it does. The rule that holds, in 35.6 million states, is to go by the catalog from *before* the manifest was read. Retired deletions need the same rule.

The model has one stream. In the code any change of the shard's route also has the manifest read again, since the catalog forgets a stream that the shard has passed through.

## Choices

Only the option in bold was built.

| Question | Options |
|---|---|
| After the owner's flush | Keep the memtable over the new segments: the rows are equal, but rollups and retired deletions are not. Rebuild in place: scans wait for up to 10 s of rows. **Build a second view while the first answers** |
| Who follows what | A setting that the steward keeps: another policy that acts late, on reports. **The asker decides, and a scan opens the follower.** Only the first eight members in a shard's order follow it, which bounds what its writer sends |
| What is hot | Scans a second: no one figure suits both a near and a far owner. **The share of the time for which the asker waits.** The danger is an owner that is slow from overload, which then serves seven more copies of its rows |
| What is heavy | A guess from the query. **The owner plans the scan, and hands it back** if it pages, or has no result after 0.1 s. That wastes up to 0.1 s of the owner, but only for heavy queries that were sent to an ordinary node |
| A query node's small scans | To the owner, which is cheaper for one query. **To a follower**, since planning alone can take the owner milliseconds |

Pins are left out of the catalog's topology. Otherwise each new follower would make every running query start again.

## First figures

`tools/load/readers.py`, in runs of 5 to 10 s, on 27 cores at a load average of 60 to 96. **The machine was too crowded to judge either target by wall time.** No answer was wrong.

| `hot`: queries a second | 1 node | 6 nodes | Ratio | The busiest node's share of the CPU |
|---|---|---|---|---|
| 0.6.0 | 1,895; 1,879 | 3,315; 6,885 | 1.75; 3.66 | 32%; 32% |
| With followers | 1,608; 2,075; 2,343 | 7,939; 5,362; 5,675 | 4.94; 2.58; 2.42 | 21%; 24%; 23% |

An even share is 17%. No node of the six got over 0.73 of its core, so the target of 4.5 needs an idle machine. The writes' p99 on six nodes was 289 to 550 ms with followers, and 86 to 139 ms
on 0.6.0; that is unexplained. Waking together the scans that one catch-up has served is in these figures, and was not measured by itself.

| `analysts`: cores, one run each | Their three nodes | The other three | Analyses a second |
|---|---|---|---|
| 0.6.0 | 0.74 | 0.76 | 34 |
| Query nodes | 1.04, and 0.07 in calm | 0.27, and 0.28 in calm | 27 |

So their CPU stays on the query nodes. The p99 of writes and dashboards was ten times that of calm in that run, while the machine's load tripled. It must be measured again.

## Shared scans

From level 71 a long aggregate is handed back with the times at which to cut it, and the asker gives the parts to followers. Nothing is flushed for it. `Request::Help`, `share::frames`
and `share::helpers` then serve only the levels below, and can go with them. The parts now read at slightly different moments, as different shards always have.

## The way back

Row 71 is only messages: askers stop at once, and followers end when they are idle. Row 72 needs each query node stopped.

## Left

- The steward does not prefer a follower as the next owner, and one that gets the shard drops its memtable.
- A slow owner is not raced against a follower. One is asked only after the owner has failed.
- A follower does not fetch new segments ahead of its scans.
- History is spread over caches by shard, and by time only for scans that are cut.
