"""`SELECT * REPLACE (kw * 1000 AS KW)` silently gives the unchanged `kw`, as does a REPLACE of any name that is not spelt exactly like a column.

Kind: wrong
Promise: Q6, Q8
Takes: plain use
Shows: always
Trigger: the name after AS is in capitals without quotes, or is misspelt. The control writes it in lower case.
Expected: the new values, since unquoted names are read as lower case. For the misspelt name, a refusal.
Got: the stored values, with status 200.
Cause: DataFusion compares the name after AS with the columns as it was typed, and passes over an item that matches none.
    crates/sql/src/parse/clauses.rs, `of_select`, neither folds nor checks the names in a wildcard's options.
Siblings: `* EXCLUDE (KW)` is not folded either, but is refused.
"""

from rig import START, Case, judge

SQL = "SELECT * REPLACE (kw * 1000 AS {}) FROM t"
ROWS = [("a", 1500, "2025-03-01T00:00:00")]
judge(
    [f"t,id=a kw=1.5 {START}"],
    [Case("capitals", SQL.format("KW"), SQL.format("kw"), ROWS), Case("misspelt", SQL.format("kww"), SQL.format("kw"), ROWS, may_refuse=True)],
)
