"""Behind `WITH days AS (SELECT * FROM generate_series(…) AS day)`, `day` is still the outer table's, so a `DELETE` takes every row.

Kind: loss
Promise: Q1: "It gives the whole answer or fails", and AV5: `DELETE` takes subqueries
Takes: plain use
Shows: always, also in 0.9.0
Trigger: `DELETE FROM holiday WHERE EXISTS (SELECT 1 FROM days WHERE day = holiday.day)`, where `days` is a `WITH` query or a subquery
    in `FROM` that selects `*` of the series. The control writes `AS day(day)`.
Expected: Only the rows of the series' days go, as in PostgreSQL. Or 400.
Cause: `name_used` in crates/sql/src/parse/series.rs names a series' column only if the very subquery that has it in its `FROM` uses the alias
    as a column. Behind a `*` the column stays `value`. `day` then resolves to the outer row, the plan is not refused, and so
    `with_series_named` is never tried.
Fix: Follow a `*` out of its query when looking for uses of the alias. Or refuse an outer reference that has the name of such an alias.
Siblings: `UPDATE` and `SELECT`. `range` and `unnest`, and a view that selects `*` of a series.
"""

import json

from cluster import http, up, verdict
from finding import CONTROL, conclude
from generate import ONE_NODE

DAYS = f"SELECT * FROM generate_series(1, 3) AS {'day(day)' if CONTROL else 'day'}"
DELETES = {
    "WITH": f"DELETE FROM holiday WHERE EXISTS (WITH days AS ({DAYS}) SELECT 1 FROM days WHERE day = holiday.day)",
    "FROM": f"DELETE FROM holiday WHERE EXISTS (SELECT 1 FROM ({DAYS}) days WHERE day = holiday.day)",
}


def run(sql: str, *allowed: int) -> bytes:
    status, body = http(f"{cluster.nodes[0].url}/api/v3/query_sql", cluster.token, json.dumps({"db": "grid", "q": sql}).encode(), 120)
    if status not in (200, *allowed):
        verdict(False, f"{sql} got {status} {body[:200]!r}")
    return body


left = {}
with up(*ONE_NODE) as cluster:
    cluster.command("database", "create", "grid").check_returncode()
    run("CREATE TABLE holiday (day BIGINT PRIMARY KEY)")
    for place, delete in DELETES.items():
        run("INSERT OR REPLACE INTO holiday VALUES (1), (2), (100), (200)")
        run(delete, *(() if CONTROL else (400,)))
        left[place] = [row["day"] for row in json.loads(run("SELECT day FROM holiday ORDER BY day"))]
conclude(any(days[-2:] != [100, 200] for days in left.values()), f"the days 100 and 200 should stay, and these are left: {left}")
