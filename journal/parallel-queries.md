# Analysts' queries on all cores

## The problem

Whatever the owners could not answer ran on one thread of the asking node, in 192 MiB. On 320 million points and 8 cores, release 0.3.0
took 12 to 70 times as long as the faster of DuckDB and ClickHouse for eight of an analyst's twelve queries, and refused the other four.
`tests/clients/time_fleet_queries.py` gives the figures, and compares the three engines' answers.

## Options

| Option | For | Against |
|---|---|---|
| DataFusion's own partitions | One setting | It hashes and copies every row between threads. A window still sorts the whole table, so size is still a reason to refuse. One cursor feeds all threads. Every short query pays for the tasks |
| Dividing a scan by the hash of its series | Even, and needs no counting | Series are stored by key, so every part would read every page. A device can have several series, so a window by device could not use it |
| Sending plans to owners | Uses all nodes | Plans differ between releases |
| **Dividing the plan by the values of a tag** | No row changes threads; memory follows the part; each part has its own cursor; needs no new message | A count first, and a plan for each part. Uses one node's cores |
| **Formulas and moments at the owners** | No rows move at all; uses all owners | A new message, and only for what a formula can say |

The last two were built. The first three were reasoned about, and not built.

## What each step gave

Milliseconds, on 8 cores. The peers' column is the faster of the two.

| Query | 0.3.0 | Parts | Parts, formulas and runs | Peers |
|---|---|---|---|---|
| Mean by a field's rounded value | 890 | 219 | 260 | 37 |
| Deviation by device | 1,400 | 296 | 66 | 52 |
| Percentile by device | Refused | 334 | 263 | 63 |
| Distinct values by site | 2,394 | 752 | 351 | 96 |
| A product, by site | 1,514 | 337 | 48 | 51 |
| A product, by the hour | 1,159 | 254 | 54 | 97 |
| Correlation | 1,049 | 238 | 60 | 15 |
| One field over another | 1,355 | 340 | 108 | 23 |
| Largest step | Refused | 1,331 | 442 | 269 |
| Moving average | Refused | 2,592 | 539 | 487 |
| Above its own mean | 2,192 | 539 | 517 | 94 |
| Joined to its site's weather | Refused | 4,126 | 4,035 | 746 |

These are single runs on a VM whose speed wanders by a fifth.

Parts alone used all eight cores and were still six times behind, since a row cost 45 to 55 ns from page to aggregate where the peers take 10.
The profile had no one culprit: a third was the tag, which was copied for each row and then hashed for each row; a fifth was the frame's encoding,
decoding and copying into Arrow. In windows it was the merge of sorted batches, and DataFusion's handling of each value by itself.
Rows come in runs of one series, so the operators in `general/runs` look for those. They do not rely on them.

## Sizing the parts

Owners count each tag value's rows from their indexes. The first rule charged a join 32 bytes for every value on both sides, and so ran a join of
raw rows against a small aggregate on one thread. It charged a distinct count as if it could not spill, which left it two threads.

DataFusion's sort could not merge what it had sorted when its merge drew on the same pool, which the sort had just filled. Merges are now
bounded by the number of files, and the allocator's quota remains the only hard limit.

## What is left

The last query in the table used a core and a half, probably because one site's rows are a part too large to run beside another.
A query that needs rows still runs on one node, so it does not get faster with more machines. Grouping by a field's value, distinct counts
and joins pay for moving rows into Arrow. A join keeps to batches of 512 rows, for the sake of long strings. `increase`, `integral` and
`time_weighted_avg` run in parts at the asking node: an owner sees a series in pieces that are out of order, and their states do not merge so.

[Rows by runs](rows-by-runs.md) is the next step.
