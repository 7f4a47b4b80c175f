# Mending DataFusion's answers without a fork

## The problem

Comparing answers with DuckDB's and PostgreSQL's turned up about fifty queries that got a wrong answer with no error, or a
refusal that no user would expect. `now() - time > interval '1 day'` was never true, `FULL JOIN … USING (time)` lost times,
one reading of 3.4e38 spoiled a moving average for good, and integers wrapped. Nearly all were DataFusion's. The first
differential test had missed them because it generated only filters, groups and sorts.

## Where a mend can go

| Place | What it can see | Used for |
|---|---|---|
| Tokens and the syntax tree | Parentheses, aliases, clauses that the planner drops | Precedence, `GROUP BY time`, refusing what is not honoured |
| An `ExprPlanner` or `RelationPlanner` | Types, before the planner refuses them | `^`, interval times a number, the keys of `USING` |
| The plan before coercion | Which casts the user wrote | Date plus hours, distant bounds, `AT TIME ZONE` |
| The plan after coercion | Exact types | Checked arithmetic, intervals, zones |
| The plan after push-down | Nothing depends on its shape any more | Floats' zeros and NaN, wide sums, moving windows, percentiles |

A fork would have been the shortest change for each, and would have to be redone at every release. The physical plan has a
flag for checked arithmetic, but no way to map over an operator's expressions, so it was not used.

## Choices

**Sums of integers need no new message.** Owners of the last release wrap, and so do sums stored in old segments. A wrapped
sum is still right modulo 2^64. The asker also requests the sum in floats, which every release can give, and the two
differ by under 2^63 exactly when nothing was lost. A 128-bit sum on the wire would have needed a level, and would have left
the mixed phase wrong.

**Moving windows are two stacks, not a subtraction.** Recomputing each window is exact, but costs the window's length for each
row: a day of seconds is 86,400 additions a row. Compensated subtraction still fails at 3.4e38, and at infinity. Two stacks cost
two merges a row, and work for any aggregate whose states merge, which also made `bool_or` legal over a moving window.

**The difference of two unsigned fields is a signed integer.** A decimal would hold every difference, but dividing one gives
four decimals where an integer gives none, and Grafana cannot read one. A difference past 2^63 is an error.

**`^` of two integers stays an exclusive or,** since the dialect's manual says so. Where a power would take other operands, the
query is refused.

**Tied rows.** An owner picks each column of a group's last row by itself. Sending the series' identity with each state would
need a new message. Grouping by all tags at the owners, and choosing a row at the asker, needs none, and only queries with two
or more such columns pay for it.

**A join that finds nothing never yields,** so dropping its future did not stop it. The only code of ours that it calls is
its condition, which now asks the query's quota whether anybody still waits.

**Planning is quadratic in columns** and cannot be interrupted, so the general route refuses over 5,000. A single scan still
reads any width.

## What failed

- One function call for each checked `+` made `1+1+…` of 2,000 terms plan for over two minutes, where it had taken under a second.
  The optimiser asks each level for its type, and a call answers by checking its whole signature again. A chain is now one call.
- Giving a `USING` join one merged column and hiding the two sides' own would have broken `a.time` and `a.*`. All three stay, and the
  planner is told that they are one key by a marker join that is removed again.
- Mending floats before push-down would have hidden `kw > 5` from the owners, which compare floats rightly already.
