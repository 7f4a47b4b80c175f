# Spilling by bins

## The problem

At the default memory, ordinary questions about a million meters got 400: readings joined to their assets, `increase` by meter, and a later branch of a union.
Three things were held whole, whatever their size:

- A join's left side, once both sides had passed a sixteenth of the query's memory.
- The owners' groups, while they were merged. The query could start again with another plan, but only before its first row, and for a course that plan read every point.
- The inputs of the operator that joins each device's pieces.

## Options

Only the last was built. The others were reasoned about.

| Option | Against |
|---|---|
| More parts, by ranges of a tag | Series are placed by hash, so each part would decode every index and page. Counting the values stops at 200,000 |
| Sizes from statistics, to choose a join's side | A side is often a filter or an aggregate. It would still not spill |
| DataFusion's sort-merge join | It must be chosen before any row is seen, and sorts the large side even when the small one fits |
| A flag for a query's memory | The default would still refuse |
| **Dealing rows into 128 bins of one file, by the hash of a key** | A bin is not divided again, so one key's rows must fit |

None of the three brings two keys together. So each runs unchanged over a few bins at a time, and `crates/sql/src/bins` is all that they share.

A join reads both sides in step until one ends, so it writes at most twice its smaller side before it knows which that is. If that side fits, the rest of the other streams past it.
Only if it does not is the larger side written whole. A join whose order is relied on first tries to hold its left side, and otherwise sorts its result again.

The merge now spills at any time. That removed the second plans for plain groups and for each series' last row. A query still starts again if it guessed that a field has few values,
or picks a group's last row among very many series, since those fall into few bins.

## Figures

`tests/clients/time_large_fleet.py meters`: a million meters with 12 readings each, one node with the default memory, 8 Xeon cores of a crowded machine. Seconds, for four runs in a row.
**The builds differ,** so the table shows what is answered and not what got faster. Every answer equals DuckDB's.

| Query | Before, release build | After, debug build | DuckDB, in memory |
|---|---|---|---|
| Readings joined to assets | 400 | 9.7, 11.7, 12.9, 11.1 | 0.20 to 0.29 |
| Assets joined to readings | 3.8, 4.1, 5.4, 5.9 | 11.6, 13.0, 13.3, 12.9 | 0.22 to 0.30 |
| `increase` by meter | 400 | 4.4, 3.6, 3.7, 4.3 | 0.25 to 0.36 |
| A last value beside a mean | 1.9, 2.4, 2.0, 2.1 | 1.6, 1.6, 1.8, 1.4 | 0.28 to 0.35 |
| Total by meter | 1.7, 1.9, 2.0, 1.7 | 1.4, 1.3, 1.3, 1.2 | 0.18 |

## What is left

- The second row may be a regression, and must be measured on like builds. That join now writes and reads back about 40 MB before it begins.
- A join with a large held side probes on one thread, in batches of 512 rows. Its index could be shared by the parts, and looked up once for each run of a series.
- A join without `=`, and `NOT IN`, hold their smaller side but cannot run in passes.
