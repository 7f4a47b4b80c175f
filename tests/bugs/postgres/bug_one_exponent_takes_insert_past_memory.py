"""A large `INSERT … VALUES` of plain rows is refused for memory if one of its numbers is written like `1e-05`, as Python prints a small float.

Kind: other
Promise: a statement may have 1 MiB and 100,000 tokens (docs/use/sql.md), and 0.8.1 "only mends bugs" (CHANGELOG.md)
Takes: plain use
Shows: every time. 0.8.0 saves the rows.
Trigger: one of 9,000 values has an exponent, at a node of 512 MiB. The control writes it as 0.00001.
Cause: `read_apart` (crates/statements/src/values.rs) wraps every cell of a column in `saved_as(…)` if one is no plain literal, and
`digits_of` takes no exponent. The planner's copies of those calls pass the query's memory.
Siblings: one `'NaN'::float`, as psycopg2 writes it. Such statements take two to three times as long as in 0.8.0 where they fit.
"""

from datetime import date, timedelta

from finding import CONTROL
from rig import DB, plant, post, report

ROWS = 9000
VALUES = ["0.00001" if CONTROL else "1e-05", *(f"{n}.5" for n in range(1, ROWS))]

with plant() as cluster:
    assert cluster.write(DB, "t kw=1 1") == 204
    rows = ", ".join(f"('{date(2000, 1, 1) + timedelta(n)}', {value})" for n, value in enumerate(VALUES))
    status, body = post(cluster, f"INSERT INTO t (time, kw) VALUES {rows}")
    assert status in (200, 400), body
    saved = cluster.query(DB, "SELECT count(*) - 1 AS n FROM t")[1][0]["n"]
report([] if saved == ROWS else [f"{saved} of {ROWS} rows were saved: {body}"], f"all {ROWS} rows were saved")
