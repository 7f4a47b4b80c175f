# Groups by fields, sets, sketches and joins by spans

## The problem

Release 0.6.0 was 2 to 4 times behind the faster of DuckDB and ClickHouse wherever a query needed rows, and such a query gained nothing from more nodes.
Readings joined to stops reached the time limit. The group `explorer` of `tests/clients/time_fleet_queries.py` has one query of each kind.

## What each change gave

Milliseconds of the node's CPU for 16 million rows, each the mean of two runs on a crowded machine. The builds did not run in turn, and
untouched queries took up to 30% less in the second, so only larger gains mean anything. Each query uses one change. All answers equalled DuckDB's where it has a figure.

| Query | Before | After | DuckDB | Change | Needs level 73 |
|---|---|---|---|---|---|
| Wind during 160,000 stops | 327,475 | 580 | 9,310 | Spans | |
| A tenth of the rows, without stops | 49,885 | 325 | | Spans | |
| Devices that had a stop | 320 | 35 | 90 | The small side's keys | |
| Highest readings | 2,770 | 370 | 180 | A bar that slices share | |
| `DISTINCT ON` of 60,000 devices | 2,690 | 725 | | No `first_value` of DataFusion's | |
| Power curve | 755 | 275 | 310 | Keys | Yes |
| Two aggregates of `CASE` | 1,185 | 355 | 410 | Keys | Yes |
| Distinct values of all; by device | 3,410; 1,570 | 240; 260 | 1,250; 1,330 | Sets | Yes |
| Estimated percentile by site | 1,800 | 440 | 1,760 | Sketches | Yes |
| A root of squares | 980 | 180 | 320 | Formulas | Yes |
| Highest products | 860 | 215 | 220 | Formulas | Yes |
| 2 million rows: `increase` with restarts and no buckets; `max_gap`; a step | 50; 130; 210 | 20; 30; 30 | | Pieces | Yes |

## Choices

Only what is chosen was built, unless it says otherwise.

| Question | Chosen | Rejected |
|---|---|---|
| How does a scan name a key? | As one more aggregate, so frames, merging and every other user of a scan stay as they are | A list beside the tags |
| `CASE` and `FILTER` | The condition is a key with three values, and the asker picks the branch's state | Conditions in formulas, which need rules for NULL that are frozen for good |
| A field with many values | Try, and plan again when a frame shows it. A bare float is never tried | Statistics, which do not count distinct values |
| Distinct numbers | Masks of 64 neighbours, with floats counted in hundredths or thousandths | Keys: by calculation a slice of 256,000 rows would make 72,000 groups, to be merged on one thread |
| A sketch | Bins by leading bits, which give one answer in any order, also below the level | A t-digest, whose answer depends on how rows lie |
| Stops | Rows of a key by start, each with a link to the last that ends later | A running maximum of the ends, which one long stop makes quadratic |
| A small side | Its rows take its place in the plan | Running it twice: `ORDER BY time DESC LIMIT 1` could name another device the second time, and the join be empty |
| Parquet | Columns side by side | Row groups side by side, which in bounded memory are small, so that the footer outgrows the query |

## Wrong guesses

- Counts alone would do for a sketch. With a fifth of the values at -1,500, as at a rated power, it gave -1,476 among them. Each bin now has its mean too, and
  one that is far fuller than its neighbours is taken to be narrow. The few other values of such a bin are still off by up to its width, which is 2 to 3% there.
- Any small side could run first. One whose unmatched rows are kept stops the join from running in parts, so it does not if the other side is large.
- The plain plan is the truth. The random test's first difference was [its fault](bugs/sql-integer_sum_spoils_its_neighbours.md).

## What is left

- Only `sqrt` of what cannot be negative is sent, since owners cannot give that error. `duration_in` of a text, and courses of a table with a rollup, still take several rounds.
- The points beside a range still cost two scans, so short courses of many devices stay slower than in 0.6.0.
- Current values decode a page for each field of each device, and JSON is written on one thread.
- Half of Parquet's time is the library's dictionary of floats, which misses the cache when they seldom repeat.
- No wall time was taken on an idle machine, so the gain from encoding columns side by side is not measured. Nor is that from sizing a join by its smaller side.

## The way back

Nothing is stored. A lowering must wait for the queries that were planned above the level, which may open further scans until they end.
