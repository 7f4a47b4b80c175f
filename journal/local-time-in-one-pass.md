# Local time in one pass

## The problem

In 0.8.1 a date beside a zoned time was local, unless its clause also had a time without a zone, or another clause had one end of a
period, or the query had a `date_bin` of a zoned time. `on_one_clock` planned a query twice to find out. Each of four fixes had added a case, and
the last still left a day of 25 hours. `AT TIME ZONE` was mended from the syntax, so it missed `timezone(…)`, `to_timestamp` and every column.

## What the tests already demanded

Older scripts, which may not be loosened, need all of these answered:

| Query | Must be |
|---|---|
| `tz(time, Z) >= DATE d` | Local |
| … `AND tz(time, Z) < DATE d + interval '24 hours'` | 24 hours |
| … `>= valid_from`, with `< coalesce(valid_to, now())` in any clause or subquery | Each row in one period |
| `tz(time, Z) = TIMESTAMP '…'` | UTC |
| `tz(time, Z) >= DATE d AND tz(time, Z) < TIMESTAMP 'd+1 00:00'` | 24 hours |
| `tz(time, Z) = time::date + time::time` | True |

## Options

| Rule | Why not |
|---|---|
| Dates are always in UTC, as in PostgreSQL with a session in UTC, and in 0.8.0 | Breaks the first line, and the views that rely on it |
| All that lacks an offset is local, as with a session in the zone | The simplest rule. It breaks the fourth line, and silently moves every `TIMESTAMP` bound that follows 0.8.1's docs |
| Refuse wherever a date and a plain time both bound a zoned one | Breaks the third and fifth lines |
| A mixed column is a date where its value is a midnight | Five lines of code, but wrong for `coalesce(day + interval '6 hours', now())`, and for an instant at midnight |
| **A value is read by what it is made of** | Chosen |

The first, fourth and fifth lines together rule out every rule that looks at no neighbour at all. So dates never look, and one kind of time does:
a written `TIMESTAMP` at the other end of a date's range. In one condition it is local. Across steps it is refused, since a view's rows must not depend on its reader.

A choice such as `coalesce(valid_to, now())` gets its dates moved inside it. If it is made in a subquery, that adds a hidden column in the zone, so the visible one keeps its value.

## Wrong guesses

- That `AT TIME ZONE` could simply follow PostgreSQL. `time >= date_trunc('day', now() AT TIME ZONE Z)` is local midnight in 0.8.1, as its docs say, and is off by
  the offset in PostgreSQL. So the result stays an instant, and is marked as converted.
- That `timestamptz` needs a type with a zone. That would change the type of every such column on every port. The cast's field has a name instead.

## Measured

`tests/clients/postgres/test_local_times.py` compares 600 random queries with PostgreSQL 15. Before the change, 336 differed or were refused for a
reason that the page does not name, among them all with `date_trunc` in a zone.

## Left

`mend/defaults.rs` and `parse/readings.rs` still plan again, but only after a refusal. They concern numbers in quotes, and parameters whose type does not fit, and no date's zone.
