# A subquery's selector stays in order of time

Three forms over `(SELECT last(v) AS v FROM cpu GROUP BY host)` are answered otherwise than by the InfluxDB that we test against, Debian's 1.6.7rc0.
The choices were to copy its answer, to refuse, or to show that its answer is a fault. It is one.

With `a` = 1 at second 5, `b` = 2 at 9 and `c` = 4 at 1, the real program gives (`tests/bugs/influxql/beside_influxdb.py selectors` asks the same of other points):

| Outer statement | InfluxDB 1.6.7rc0 | Windlass |
|---|---|---|
| `ORDER BY time ASC`: the times | 5, 9, 1 | 1, 5, 9 |
| `ORDER BY time DESC` | 5, 9, 1 | 9, 5, 1 |
| Beside `cpu` | 1, 5, 5, 9, 1, 9 | 1, 1, 5, 5, 9, 9 |
| `elapsed(v, 1s)` | 4, -8 | 4, 4 |
| `integral(v)`, of positive values | -18 | 16 |

- **It contradicts InfluxDB's manual.** The section on `ORDER BY time DESC` says that results come oldest first by default, and newest first with the clause.
- **No final release of 1.6 has the cause.** Up to v1.6.6, the reducer in `query/iterator.gen.go.tmpl` sorts a selector's points by time. Commit `f3f062ab1b`
  of April 2019 took that sort out, and v1.6.7rc0 is the only tag that has the commit. Commit `c381389f35`, in v1.8.10, calls that change incorrect and puts the sort back.
  We read those releases' source and did not run them.

Copying it would give negative durations and areas, and `ORDER BY time DESC LIMIT 1` would not be the newest row. Refusing would break statements that
0.6.0 answers as InfluxDB's manual says. So these forms keep the order of time.
