"""Comparing one meter with one site through a view computes the view for the whole fleet, and so gets 400 where 0.9.0 answers.

Kind: other
Promise: Q55: owners compute comparisons with constants, and L11: work that is keyed by a tag does not grow in memory with the table
Takes: plain use
Shows: always. 0.9.0 answers both queries
Trigger: A view with `GROUP BY id, site` is used twice, once with `id = 'm1'` and once with `site = 's1'`:
    - With `avg(watts / phases)` it gets "Divide by zero" from a meter of another site.
    - With a list for each of 250,000 meters it gets 400 for memory, on a node of 1 GiB.
    The control asks for `site = 's1'` at both uses.
Expected: The answer, from the 5,000 meters that the uses name.
Cause: `narrowed` in crates/sql/src/general/once/needs.rs goes column by column, and keeps a condition only if every use has one on that column.
    `tests_of` also drops `LIKE` and the like. So the step that is computed once has no condition at all.
Fix: Filter the step by the alternatives of each use's whole condition on its keys. Or leave the copies apart unless their conditions are equal.
Siblings: Equal conditions such as `id LIKE 'm12%'` at both uses. A join to a small table no longer narrows the view's scan. Queries that are
    still answered read the whole table, in place of a few series.
"""

import json

from cluster import http, up, verdict
from finding import CONTROL, conclude
from generate import ONE_NODE, SECOND, START, load, on_every_node

METERS, SITES, READINGS, PER_BODY, UNWIRED = 250_000, 50, 6, 2_000, 7
VIEWS = {"per_phase": "avg(watts / phases)", "history": "string_agg(CAST(watts AS TEXT), ' ' ORDER BY time)"}
ONE = "a.id = 'm1'" + (" AND a.site = 's1'" if CONTROL else "")


def body(first: int) -> bytes:
    return "\n".join(
        f"meter,id=m{meter},site=s{meter % SITES} watts={3_000_000_000 + 3 * meter}i,phases={0 if meter == UNWIRED else 3}i {START + reading * SECOND}"
        for meter in range(first, first + PER_BODY)
        for reading in range(READINGS)
    ).encode()


faults = []
with up(*ONE_NODE, "--", "--memory", "1GiB") as cluster:
    load(cluster, "grid", map(body, range(0, METERS, PER_BODY)), writers=2)
    if not on_every_node(cluster, "flush"):
        verdict(False, "the flush failed")
    for view, call in VIEWS.items():
        create = {"db": "grid", "q": f"CREATE VIEW {view} AS SELECT id, site, {call} AS x FROM meter GROUP BY id, site"}
        if (reply := http(f"{cluster.nodes[0].url}/api/v3/query_sql", cluster.token, json.dumps(create).encode(), 120))[0] != 200:
            verdict(False, f"the view {view} got {reply}")
        status, rows = cluster.query("grid", f"SELECT b.id FROM {view} a JOIN {view} b ON a.x = b.x WHERE {ONE} AND b.site = 's1'")
        if status not in (200, 400):
            verdict(False, f"{view} got {status} {rows[:200]}")
        if rows != [{"id": "m1"}]:
            faults.append(f"{view} got {status} {str(rows)[:120]}")
conclude(bool(faults), f"{len(faults)} of {len(VIEWS)} queries fail" + "".join(f"; {it}" for it in faults))
