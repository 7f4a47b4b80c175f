"""A window function that gives every row a long constant, such as the default of `lag`, takes all the node's memory.

Kind: outage
Promise: L5, L10 (exception X35)
Takes: plain use
Shows: always
Trigger: Over 20,000 readings, `lag(s, 100000, <500 KB>)` and `first_value(<100 KB>) OVER ()`. The control's constants have 10 bytes.
Expected: The answer, or a 400 for memory. docs/reference/limits.md says that such a function "needs room for a copy of the widest in each row".
Got: Each takes a node of 1 GiB past 2,500 MiB in 2 s, and the watchdog kills it.
Cause: crates/sql/src/guard/windows.rs:36 exempts `lag` and `lead`, whose default can fill every row. crates/sql/src/guard/needs.rs:81 and 138
    count only the columns that a repeating function names, and drop its literals.
Siblings: `first_value(<500 KB>) OVER ()` gets 500, "task panicked ... offset overflow".
"""

from finding import CONTROL, conclude
from rig import lone, readings, served, summary


def text(length: int) -> str:
    return "'" + "x" * (10 if CONTROL else length) + "'"


WINDOWS = {"lag": f"lag(s, 100000, {text(500_000)}) OVER (ORDER BY time)", "first_value": f"first_value({text(100_000)}) OVER ()"}

with lone() as node:
    readings(node)
    outcomes = [node.attempt(name, lambda: node.sql(f"SELECT max(length(x)) AS n FROM (SELECT {window} AS x FROM t)")) for name, window in WINDOWS.items()]
if CONTROL:
    served(outcomes)
conclude(*summary(outcomes))
