"""`NOT (a = ANY([b, c]))` passes rows for which a field in the list is missing, where `a NOT IN (b, c)` and SQL's rule leave them out.

Kind: wrong
Promise: Q1
Takes: plain use
Shows: always
Trigger: the list after ANY holds a field that one row lacks. The control writes the same test with NOT IN.
Expected: only the row in which the code differs from both fields, as in PostgreSQL and DuckDB.
Got: also the row whose second field is NULL.
Cause: DataFusion plans `= ANY(list)` as `array_has`, which is false, and not NULL, for a list that has a NULL and no match.
    crates/sql/src/mend/mod.rs has no rule for it.
Siblings: none seen.
"""

from rig import START, Case, judge

judge(
    [f"t,id=known code=1i,a=2i,b=3i {START}", f"t,id=unknown code=1i,a=2i {START}", f"t,id=same code=1i,a=1i,b=3i {START}"],
    [Case("not any", "SELECT id FROM t WHERE NOT (code = ANY([a, b]))", "SELECT id FROM t WHERE code NOT IN (a, b)", [("known",)])],
)
