"""Each state gets the energy of the whole day, if its label comes from a branch of a `UNION`, or from a register that is listed before the one that links it.

Kind: wrong
Promise: A field can be a key "only without a range, buckets or steps", and so can "what a join, a subquery or `unnest` finds by a field" (docs/use/historian.md)
Takes: plain use
Trigger: `SELECT 'up' AS kind … WHERE code = 0 UNION ALL SELECT 'down' …`, or `FROM meter, kinds, codes`. With `codes` before `kinds` it gets 400.
    The control groups by the hour. 0.8.0 has this too.
Cause: `classify` (crates/sql/src/courses/trace.rs) takes a constant in each branch for a device, whatever picks that branch's rows. `Rows::within` drops a
    condition that names a third table, so the inner of the two joins has no links.
Siblings: A link by `EXISTS`, and `unnest([0, 1]) AS k … WHERE k = code`.
"""

import rig
from rig import START, Case

# Every ten minutes for two days. The counter rises by 1 a minute, and the code changes every hour.
LINES = [f"meter,id=a kwh={n * 10},code={n // 6 % 2}i {START + n * 600}" for n in range(-12, 2 * 144)]
STATEMENTS = [
    "CREATE TABLE codes (code BIGINT PRIMARY KEY, kind_id BIGINT)",
    "CREATE TABLE kinds (kind_id BIGINT PRIMARY KEY, kind TEXT)",
    "INSERT INTO codes VALUES (0, 10), (1, 11)",
    "INSERT INTO kinds VALUES (10, 'up'), (11, 'down')",
    "CREATE VIEW labelled AS SELECT id, time, kwh, 'up' AS kind FROM meter WHERE code = 0 UNION ALL SELECT id, time, kwh, 'down' FROM meter WHERE code = 1",
]
QUERY = "SELECT sum(kwh) FROM (SELECT increase(kwh) AS kwh FROM {} WHERE time >= '2025-03-01' AND time < '2025-03-02' AND {} GROUP BY id, {})".format
BY_HOUR = QUERY("meter", "true", "date_trunc('hour', time)")
CASES = {
    "a union": QUERY("labelled", "true", "kind"),
    "two registers": QUERY("meter m, kinds k, codes c", "c.code = m.code AND k.kind_id = c.kind_id", "kind"),
}

rig.judge(LINES, [Case(name, sql, BY_HOUR, [(1440,)], may_refuse=True) for name, sql in CASES.items()], STATEMENTS)
