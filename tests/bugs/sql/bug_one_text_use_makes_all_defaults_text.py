"""One column that uses `ifnull(n, '0')` as text makes the query's other quoted defaults text too, so its maximum of 7 and 10 is 7.

Kind: wrong
Promise: Q1
Takes: plain use
Shows: always
Trigger: selects `max(ifnull(v, '0'))` beside `max(upper(ifnull(n, '0')))`. The control casts the second default's value to text itself.
Expected: 10, as without the second column: docs/use/sql.md keeps a quoted number text only if the query would be refused otherwise.
Got: 7. Release 0.5.0 gives 7 with or without the second column.
Cause: crates/sql/src/mend/mod.rs:91 plans the whole query again with every quoted number as text, and not only the one that was refused.
"""

from rig import START, Case, judge

QUERY = "SELECT max(ifnull(v, '0')), max(upper({})) FROM t"
judge(
    [f"t v=7,n=1i {START}", f"t v=10,n=2i {START + 1}"],
    [Case("peak", QUERY.format("ifnull(n, '0')"), QUERY.format("CAST(ifnull(n, '0') AS VARCHAR)"), [(10, 2)], may_refuse=True)],
)
