"""A join of readings to their assets, `increase` by meter, and last values beside other aggregates get 400 for memory.

Kind: other
Promise: "A join holds its smaller side, whichever way it is written"; groups and courses "go on in files" (docs/use/sql.md)
Takes: plain use
Shows: always
Trigger: A node of 320 MiB has 400,000 meters. The control has 4,000.
Cause: A join's left side, the owners' groups and the pieces of courses were each held whole.
Siblings: bug_later_branch_of_a_union_gets_400.py.
"""

import json

from finding import CONTROL, conclude
from generate import START, load
from rig import need, smallest

METERS, LINES = 4_000 if CONTROL else 400_000, 4_000
EACH = "SELECT sum(x)::BIGINT AS n FROM (SELECT {} AS x FROM m {} GROUP BY id)".format
QUERIES = {
    "SELECT sum(v * size)::BIGINT AS n FROM m JOIN asset USING (id)": 8,
    EACH("increase(v)", ""): 2,
    EACH("increase(v)", "WHERE time >= '1971-01-01' AND time < '2200-01-01'"): 2,
    EACH("last_value(v ORDER BY time) + avg(v)", ""): 5,
    EACH("last_value(v ORDER BY time) IGNORE NULLS", ""): 3,
    EACH("selector_last(v, time)['value']", ""): 3,
}

with smallest() as node:
    lines = (f"m,id=m{number},site=s{number % 9} v={v} {START + v}" for v in (1, 3) for number in range(METERS))
    load(node.cluster, "plant", ("\n".join(next(lines) for _ in range(LINES)).encode() for _ in range(2 * METERS // LINES)), writers=2)
    node.flush()
    for statement in "CREATE TABLE asset (id TEXT PRIMARY KEY, size BIGINT)", f"INSERT INTO asset SELECT 'm' || value, 2 FROM range({METERS})":
        need(node.sql(statement, seconds=120)[0] == 200, "the assets were refused")
    answers = {sql: node.sql(sql, seconds=120) for sql in QUERIES}
    need(node.node.alive(), "the node died")
wrong = [f"{sql}: {text[:70]}" for sql, (status, text) in answers.items() if status != 200 or json.loads(text) != [{"n": QUERIES[sql] * METERS}]]
conclude(bool(wrong), "; ".join(wrong) or "all are answered")
