"""A value cast to DECIMAL loses its fraction under `/` once it has passed through a selector, a struct or an array.

Kind: wrong
Promise: Q7
Takes: plain use
Shows: always
Trigger: divides `selector_last(n::decimal(10), time)['value']` by 4. The control takes `last_value`.
Expected: 2.5, as in release 0.5.0, since the query asked for a decimal.
Got: 2.
Cause: crates/sql/src/mend/unsigned.rs:98, which is newer than 0.5.0, stops looking for the cast at any part that is no decimal itself. The value then
    passes for the sum of an unsigned and a signed integer.
Siblings: `[x][1]` and `struct(x AS q)['q']`.
"""

from rig import START, Case, judge

LAST = "SELECT last_value(n::decimal(10) ORDER BY time) / 4 FROM t"
judge(
    [f"t n=10i {START}"],
    [
        Case("selector", "SELECT selector_last(n::decimal(10), time)['value'] / 4 FROM t", LAST, [(2.5,)]),
        Case("array", "SELECT [n::decimal(10)][1] / 4 FROM t", LAST, [(2.5,)]),
    ],
)
