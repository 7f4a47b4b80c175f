# InfluxQL: its own evaluator over scans

## The problem

Release 0.3.0 pasted InfluxQL into SQL text. Of 83 recorded statements with InfluxDB 1.6's answers, it got every one
wrong or refused it. The faults were of a few kinds, and none was a slip:

- A condition that SQL could not say became `false`.
- In InfluxQL each call has its own points, range and fill, and rows are made of them afterwards. In SQL the calls of a
  query share their rows. So `sum(kw)` beside `difference(max(wh))` counted the bucket that only the difference should read.
- A parameter was pasted once for each use and each measurement: 900 kB took a node past 4 GiB.
- The JSON was built whole, so it had a limit of 32 MiB.

## Options

| Option | For | Against |
|---|---|---|
| Build SQL's syntax tree | No quoting; the least change | The second fault stays. Each call needs its own subquery and a full join, and `integral`, `top` and ties need new window functions. Every panel pays for DataFusion's planning |
| Build DataFusion's logical plans, as InfluxDB 3 does | Spilling and parallel operators | The same joins and functions, and the same planning |
| Plan into scans, and evaluate each series here | It has the shape of the definition, so each rule is written once and plainly. No planner | A second evaluator, which must keep to the limits by itself |

The first two were reasoned about and not built. The third was chosen because the heavy work was never DataFusion's: owners
filter and reduce, and what reaches the asking node for a panel is a few thousand points. A statement runs as a `Job` of the SQL
engine, so admission, the memory quota, the deadline and `queries kill` are shared.

## Three parts that were not obvious

**A regular expression on a tag.** Scans cannot hold one, and without push-down `mean` would fetch every row. The node first
asks for the tag's distinct values, tries the test on those, and sends the ones that pass as a list. That costs one round trip, and
works for any test of one tag. Grafana's `^(a|b)$` and `.*` are recognised and cost nothing.

**Streaming rows that must be sorted.** Owners return rows in no order. The first attempt holds up to 24 MiB. If that overflows,
the rows are counted by series and by time, and read again in slices that fit. Dropping the overflow and scanning again from where the last
pass ended needs no counts, but reads the table once for each slice. Small results pay nothing for either.

**The JSON's errors.** InfluxDB puts a statement's error in its place, which a stream cannot do once rows have gone. The first 256 KiB
are held back, and after that the connection is broken. An `error` key after the rows would be valid JSON, but a client that
looks only for `series` would take a part for the whole.

## What it costs

The node's CPU for each statement, in milliseconds, on 2 million rows of 100 series, in release builds on a busy shared machine:

| Statement | 0.3.0 | Evaluator |
|---|---|---|
| One device's `mean` in 360 buckets | 5.0 | 1.1 |
| Ten devices' `non_negative_derivative(max())` | 12.6 | 4.2 |
| `last` of each device | 6.5 | 3.0 |
| `mean` by hour and device, under a regular expression | 32 | 13 |
| 216,000 plain rows | 55 | 66 |
| `stddev` of all rows | 108 | 187 |
| `percentile` and `mean` of all rows | 167 | 280 |
| All rows, 79 MB | Refused | 1,455 |

So panels gained and functions of every row lost, because those went one row at a time. A profile put 70% in decoding a row and
finding its bucket's state. Rows of one series and bucket are now added by column. The last column is from before that change.

## How it is checked

The rules were taken from reading InfluxDB 1.6.7's source, and the 83 recorded statements passed on the first run. Generated statements
then differed from a real InfluxDB in 76 of 1,000. Nearly all were InfluxDB's own faults, which the generator now avoids and
`docs/influxql.md` lists: `abs(kw - 200)` in `WHERE` matches nothing, `integral` of several series comes in pieces and in random order, and
a filled subquery is reduced in pieces. Two were ours, both about `fill(0)` on a column that does not exist.

The wrong guess was that those two were one rule. A plain column is filled, and so is its `count` or `mean`, but not its `max`, which has no type. The first two fixes each broke one of these.

With that, 12,000 generated statements agree. Of 1,574 statements from twelve public collections of dashboards that InfluxDB accepts, none is refused. On made-up
rows, two had other answers. One was ours and is mended: `is_guest = "true"`, with the wrong quotes, passed where neither name was a column. In the other, `SHOW TAG VALUES`
has a test of a column that does not exist, which InfluxDB ignores.

Quirks that a dashboard may lean on were kept: a range in one arm of an `OR` limits everything, `LIMIT` applies to each call, and an integral of
floats is dated 1970. Those that give a wrong number were not: wrapping integers, and `abs` of an integer.

## Names of policies

0.3.0 stored `rp=default` in `db/default` and read it from `db`, and stored the bucket `db/autogen` apart from `db`. Writes cannot change their
meaning while 0.3.0 may take the next one, so reads were moved to meet them, and the rest waits for the level.

A default policy can change between two writes on different nodes. Reading the catalog's tail before every `/write` would close that gap, at a
round trip to the store for all who never use policies. So only databases with a default on record pay it, and the first policy
puts one on record. What remains is a first policy that is created as the default.
