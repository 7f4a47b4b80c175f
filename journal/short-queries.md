# Making short queries cheap

**Problem.** The mix sends 500 queries a second to tables of up to 200 columns, with about one core for all of their work,
and one field of one device should take 0.45 ms from end to end. DataFusion alone spends more than that before it reads a
row: 0.4 ms on a narrow table and 2.3 ms on `SELECT *` of 200 fields.

## Options

Microseconds a query, medians of seven rounds on an idle 8-core AMD EPYC machine, with scans that cost nothing. The
first three columns are from `experiments/plan-cache` and flatter their options: one thread, no JSON, and no work to find
the shape. The last two are from `crates/sql/examples/routes.rs` and count everything from text to JSON.

| Query | Stock DataFusion | Cached logical plan | Cached physical plan | General route | **Direct route** |
|---|---|---|---|---|---|
| Latest reading, 5 fields | 383 | 72 | 12 | 729 | **20** |
| Latest reading, 50 fields | 711 | 120 | 42 | 1,245 | **36** |
| Latest reading, 200 fields | 2,252 | 252 | 120 | 4,123 | **104** |
| One field, 120 rows | 563 | 114 | 11 | 654 | **35** |
| Three averages, 60 buckets | 1,468 | 486 | 30 | 1,271 | **60** |

A hit on a cached physical plan is as cheap as the direct route. What rules the cache out is how rarely it hits. A shape
is a table and the fields asked for; there are 80,000 tables, and each query goes to a random node:

| Hits in an unbounded cache | After 10 minutes | After an hour |
|---|---|---|
| 6 nodes | 56% | 69% |
| 150 nodes | 34% | 46% |

At 69% the misses alone average over 300 µs a query, seven times the direct route. A rolling upgrade, which is when the
benchmark is measured, empties every cache, and each of 50 new columns a second would void more plans. The cache would
also need memory, invalidation, and a way to change literals inside a physical plan.

**Chosen: recognise the shapes that one scan answers whole, and skip planning.** It keeps no state, so the first query
after a restart costs what the millionth does. Every query of the mix takes this route.

## Keeping it from becoming a second SQL engine

The danger is two routes that disagree. Three things limit it:

- The direct route has DataFusion convert each expression, so literals, functions and column names mean the same. It
  implements only the clauses: name resolution in `GROUP BY` and `ORDER BY`, a sort, and a limit.
- Both routes build scans with the same code (`push`), which accepts an expression before or after DataFusion's casts.
- It never reports an error. On any doubt it steps aside, and the general route explains.

A test runs random queries on both routes and on DataFusion with no push-down, and compares names, types and rows.

## The general route

It costs more than stock DataFusion in the table because it counts CPU on all threads: the hand-over to a low-priority
runtime and back, and JSON. That is the price of never planning on a thread that acknowledges writes.

- The planner is shown only the columns that the text names, unless there is a `*`. Its cost grows with a table's width.
- One partition. Owners already scan in parallel, and a long query then takes one core, not all of them.
- `Env::compute` was the first idea for keeping heavy queries away from writes. DataFusion's operators wait on the network
  and spawn tasks, so they got a runtime of their own. A direct query moves there once its scan passes 256 KiB.

Beside 24 million-row queries at once on 8 cores, a write's p99 rose from 12 ms to between 41 and 52. The first run of that
measurement looked better, at 16 ms, but only 17 queries had finished where 500 now do. Each held a place among one owner's
scans while it waited for a place at another, so they were deadlocked until they timed out, and the cores were idle.

## What is left of the 0.45 ms

This layer takes 0.035 ms in a loop and about ten times that with cold caches. [Where a query's time went](query-latency.md) has the rest.

Rereading the direct route found a hole in its promise to be cheap: it folded any constant, so `WHERE id = f(repeat(…))` could
hold a thread that serves writes. It now takes only the few time functions.

## A parser for the commonest forms

That entry weighed a parser of our own on an idle cluster, and dropped it. Under the mix, writes empty the caches between two queries, and
the general parser and binder weigh more. These are samples of the request threads of six nodes over 7,500 queries, each 0.5 ms:

| Code | Before | With `direct/quick` |
|---|---|---|
| sqlparser and DataFusion | 3,024 | 47 |
| Our binding, parsing and output, with Arrow | 1,382 | 1,624 |
| The scan and gathering | 1,475 | 1,866 |
| For comparison, parsing writes, which did not change | 1,493 | 1,680 |

That is 0.39 ms a query before and 0.24 after, on a machine that had slowed by an eighth. It leaves out the allocator, HTTP, the runtime and the kernel,
which queries share with writes. A cache of plans was the other choice, but the text of each query differs by its device and times,
so it would need the same lexer, and also a rule for when a plan is stale.

## Unions

A fleet that is split into a table for each model is averaged over a `UNION ALL`. Planning ten branches took 6 ms of CPU, spread evenly
over DataFusion's stages, which is as long as 60,000 devices take to scan. Frames name no columns, so like scans of several tables merge
as the shards of one do. The direct route now binds the outer query once for each branch, and goes on only if all give the same
types and the same picks. Branches that rename, reorder or compute columns take the general route.

## Not done

`HAVING`, `DISTINCT` and arithmetic on aggregates take the general route, at about 1 ms, with the same scans. Each would
add an evaluator to the direct route, for queries that the mix does not send.
