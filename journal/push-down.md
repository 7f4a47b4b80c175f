# What owners compute, and the traps in it

Only a closed list of filters and outputs crosses nodes, so that two releases can serve one query. The work was in
mapping what people write onto that list without changing any answer.

## Groups that owners cannot finish

Owners group by tags and fixed buckets. That left out `UNION ALL` over tables, which is how a fleet-wide average is
written, and Grafana's `datepart` groups, local days, and regular expressions on tags. All of them read raw rows.

| Option | Why not, or why |
|---|---|
| Add each to the scan message | Every one is a format change under the feature level, and time zone data can differ between releases |
| Send DataFusion's partial aggregates | Their layout changes between versions |
| **Aggregate by finer groups, and combine them on the asking node** | Chosen. No new message |

The finer group is the tags that the keys mention, and the widest bucket that no key divides: the greatest common divisor
of their widths and origins. For a time zone that is 15 minutes, but only since 2012, as Newfoundland changed its clocks at
00:01 until 2011. So a wall-clock query is pushed down only if its range starts in 2012 or later.

## The latest row of each device

DataFusion turns `DISTINCT ON (site) … ORDER BY site, time DESC` into one `first_value` for each column, and owners have
such an aggregate. Using it would be wrong. Devices report on the same second, so ties are the rule, and each column would
break its tie separately, giving a row that nobody wrote. The table is instead replaced by the last row of each *series*,
where there are no ties, and the rest of the plan is left alone. The same rewrite serves `row_number() = 1`.

## A top list with a second sort key

Owners keep a top list by one key. `ORDER BY kw DESC, device LIMIT 10` needs every row that ties with the tenth. The asker
requests 32 more rows than it needs. If the last still ties with the tenth, it asks for 32 times as many, and in the end for
all rows. The alternative, a list of keys in the message, would be paid for in every owner's inner loop.

## A change of unit

`avg(kw * 1000)` is how a dashboard converts units, and it read raw rows. The constant is now applied to the owners' sums. That rounds differently, by
no more than another order of adding does. Offsets are not moved: `avg(x - 1e9)` may be written just to keep digits that the sum of `x` loses.

The first version took every constant, and `sum(f * 0.001)` of two values of 1e308 gave infinity where 0.2.0 gave 2e305. A constant that shrinks a float field is now left
alone, at the price of raw rows for `avg(watts / 1000)`. Scaling at the owners would be exact, but changes the scan's message.

## Which side of a join to hold

DataFusion holds a join's left side in memory, and swaps the sides by row counts, which scans do not have. So 5 million rows joined to ten were
refused for memory, and only the other way round worked.

| Option | Why not, or why |
|---|---|
| Estimate from the manifests | They count points for each segment, not rows after a filter, and a subquery would still be a guess |
| Count both sides first | A second scan of each, and only for bare tables |
| Start again, turned round, when memory runs out | Rows may have been sent by then |
| **Read both sides in step, and hold the one that ends first** | Chosen. It needs no estimate, and works for any subquery |

It costs the rows read ahead on the longer side, so it gives up once the right side has passed a sixteenth of the query's memory. A join whose order is
relied on, and the one behind `NOT IN`, are left alone. A test runs 29 shapes of join over 36 pairs of sides, with and without turning.

## Bugs found

| Bug | Found by |
|---|---|
| The sum of a lone `-0.0` was `-0.0` from an owner and `0.0` from DataFusion | 5 of 4,000 random queries, comparing routes |
| `DISTINCT ON` panicked in the optimiser, which had been given no function registry. The panic failed only that query, as intended | A named test. The random test *skipped* queries that the reference route refused, and so hid it; now a refusal fails it |
| `count(DISTINCT)` beside other aggregates was refused as an internal error, because a pushed-down column is nullable | Comparing routes |
| `SHOW COLUMNS` found no table: DataFusion resolves it in a catalog that Windlass never builds | A named test |

Against DuckDB, through a real cluster with overwrites, late points, a new tag, flushes, splits and compaction, no answer
has differed.
