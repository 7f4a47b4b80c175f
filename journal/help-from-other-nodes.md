# Stripes, and help from other nodes

## The problem

One node ran every window, join and percentile. On six nodes of one core they were 0.6 to 1.1 times as fast as on one, since rows then also crossed the network.
And a table of a million meters could not be divided even among threads: parts were lists or ranges of a tag's values, counting those stopped at 200,000, and series are stored by hash.
Readings joined to their assets took 9 s, in either order, where the peers took 0.35.

## How a part gets to another node

| Option | Against |
|---|---|
| Windows, joins and percentiles in the scan protocol | A frozen language for each operator, and a second implementation of each |
| Serialised plans | They differ between releases, and dozens of our functions and nodes have state that would need a codec |
| More shards | The cluster keeps few, and a window by device would still run at the asker |
| **The helper plans the same text** | Only nodes of one release help each other. Each part costs a plan |

Only the last was built. The message has the statement, its `now()`, the path to the divided piece, that part's scans and the rows of any small side. The helper runs its own plan only if a
hash of it equals the asker's, so a changed view, tag or table without time costs time and not the answer.

A result comes whole or not at all. That is all the failover there is: the asker runs a part itself that has failed, or has been away twice as long as its own longest. It also means that results must be small.
So parts take in the steps above them, up to the first stage of an aggregate or a top list. Local parts do the same, so there is one path.

A helper that follows a shard applies all its writes. It does so only if the owner has said that scans outweigh those, which is the signal that followers had already. Otherwise it gets the rows from the owner.

## How very many series are divided

A scan can name a *stripe* of places. A stripe of 1/256 is the sample that sizes the query. A sample can miss one huge series, so a part that reads twice what it may starts again in the form that spills.

| The table | Parts by `id` are | Total by meter: seconds; CPU |
|---|---|---|
| Before | None | 0.84; 1.6 |
| Has no other tag, or is stored by `id` | Its own stripes | 0.16; 1.05 |
| Has three tags, and is stored by hash | Stripes across its order, each of which decodes every index | 0.60; 4.2 |
| The same | Its own stripes, shuffled through the bins' file | 0.16 to 0.22; 1.0 to 1.3 |

Stripes across the order stay for long series, for nodes without a folder, and where helpers make up for them.
Assuming that each `id` has one series would have saved the shuffle, but a device that gains a second while the query runs would be answered twice.

A large table without time is filtered by the same hash in each part. One index for all parts was the other option. It would not bound memory, and each helper would build it for each part.

## What each change gave

`tests/clients/time_large_fleet.py meters`, on 8 cores of a crowded EPYC VM. Seconds, each the median of three. The columns were not run in turn, and like runs differed by up to a third.

| Query | Before | Stripes | Short runs | The faster peer | Three tags: across | Shuffled |
|---|---|---|---|---|---|---|
| Readings joined to assets | 9.07 | 0.40 | 0.42 | 0.17 | 1.52 | 0.61; 0.79 |
| Percentile by half hour | 1.96 | 0.36 | 0.24 | 0.06 | 0.30 | 0.33 |
| Rows over a threshold | 0.46 | 0.32 | 0.34 | 0.03 | 0.29 | 0.40 |
| Top meters | 1.21 | 0.19 | 0.19 | 0.10 | 0.63 | 0.17; 0.25 |
| Distinct meters | 0.88 | 0.18 | 0.18 | 0.04 | 0.59 | 0.22 |
| Current values | 1.08 | 0.26 | 0.25 | 0.19 | 0.76 | 0.35 |
| Largest step | 10.9 | 1.01 | 0.28; 0.34 | 0.15 | 3.65 | 0.44; 0.64 |
| `increase` by meter | 2.52 | 0.46 | 0.50 | 0.14 | 0.92 | 0.60 |

*Short runs* is two changes to windows, measured together: runs of under 16 rows are now sorted as runs, and `lag` is one `take` for all partitions. Nothing was changed for rows over a threshold, so that line shows the noise.

500 turbines with 40 million rows in one shard, on nodes of one core. Seconds, for three rounds in turn:

| Query | One node | Six | Times as fast |
|---|---|---|---|
| Power curve | 0.44; 0.42; 0.36 | 0.13; 0.14; 0.13 | 3.5; 3.1; 2.8 |
| Largest step by device (`lag`) | 1.14; 1.15; 1.01 | 0.37; 0.36; 0.28 | 3.1; 3.2; 3.7 |
| Moving average | 1.91; 1.80; 1.69 | 0.48; 0.50; 0.41 | 3.9; 3.6; 4.2 |
| Percentile by device | 0.72; 0.69; 0.56 | 0.29; 0.20; 0.18 | 2.5; 3.5; 3.1 |
| Percentile by day | 1.22; 0.96; 1.22 | 0.33; 0.29; 0.29 | 3.7; 3.3; 4.2 |
| Joined to assets | 1.02; 0.91; 0.86 | 0.25; 0.26; 0.24 | 4.1; 3.6; 3.6 |
| Distinct values by device | 0.38; 0.34; 0.37 | 0.19; 0.18; 0.17 | 2.1; 1.9; 2.3 |
| Top days | 0.26; 0.26; 0.27 | 0.13; 0.15; 0.14 | 1.9; 1.8; 2.0 |

## Wrong guesses

- The `Debug` of an expression is the same in each process. One function holds a pointer, so every moving average came back to the asker. A test within one process cannot see that; `sql_returned_parts` does.
- A release build of this crate is slow because it is large. Ten of its sixteen minutes were one unit with 10,000 copies of the parser's walk, for 17 types of visitor. They now share one.

## What stands in the way

- **A short series costs about a microsecond to scan,** whatever is done with it. That is 1 s of CPU for a million, or 0.12 s on 8 cores, and more than the whole of a peer's time for half of these queries.
  The profile is flat: no function of the walk has over 6%. It needs a path that decodes a page's series together, and not one at a time.
- **Six nodes are three to four times as fast as one.** They used 10 to 65% more CPU than one did for the windows, percentiles and the join, for a cause that was not found; the VM's other cores were full. They were also idle for a fifth of
  the time, since each has only four parts and the asker plans and merges alone.
- Aggregates with a guess at few values, such as the power curve and distinct values, are still shared by their owner, by time, and only where that saves 250 ms.
- The last stage of a percentile runs on one thread, which is about 0.1 s for 12 million values.
- A shuffle stays on one node. Nothing was measured beside writes, or on separate machines.
