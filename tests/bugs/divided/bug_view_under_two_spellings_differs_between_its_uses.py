"""A large view that is named once as `public.totals` and once as `totals` is computed twice, so "the hour with the greatest total" is no hour.

Kind: wrong
Promise: Q1, and of a view that is used twice: "All uses have the same rows" (crates/sql/README.md)
Takes: plain use
Shows: always, also in 0.9.0
Trigger: The view `peak` is `SELECT max(drawn) … FROM totals`. A client that qualifies its tables, as BI tools do, asks
    `SELECT … FROM public.totals WHERE drawn = (SELECT drawn FROM public.peak)`. The control leaves out `public.`.
Expected: One row.
Cause: `Walk::steps` in crates/sql/src/general/once/mod.rs tells steps apart by `alias.to_string()`, which is the name as it was written.
    So the two copies are two steps, each runs by itself, and their floats are added in other orders.
Fix: Name a view's step by the view's full name.
Siblings: `grid.public.totals`. Views with a `LIMIT` or a window, whose uses then break ties otherwise.
"""

import json
import os
import random

from cluster import http, up, verdict
from finding import CONTROL, conclude
from generate import ONE_NODE, SECOND, START, load, on_every_node, rows

METERS, READINGS, PER_BODY, TRIES = 90_000, 8, 500, 4
SCHEMA = "" if CONTROL else "public."


def body(first: int) -> bytes:
    noise = random.Random(first)
    return "\n".join(
        f"meter,id=m{meter} kw={noise.randrange(-100, 500) / 10} {START + reading * 3600 * SECOND}"
        for meter in range(first, first + PER_BODY)
        for reading in range(READINGS)
    ).encode()


def create(name: str, query: str) -> None:
    request = json.dumps({"db": "grid", "q": f"CREATE VIEW {name} AS {query}"}).encode()
    status, answer = http(f"{cluster.nodes[0].url}/api/v3/query_sql", cluster.token, request, 120)
    if status != 200:
        verdict(False, f"the view {name} got {status} {answer[:200]!r}")


def busiest(hours: int) -> int:
    create(f"totals{hours}", f"SELECT date_bin(interval '{hours} hours', time) AS period, sum(greatest(kw, 0)) AS drawn FROM meter GROUP BY 1")
    create(f"peak{hours}", f"SELECT max(drawn) AS drawn FROM totals{hours}")
    return len(rows(cluster, "grid", f"SELECT period FROM {SCHEMA}totals{hours} WHERE drawn = (SELECT drawn FROM {SCHEMA}peak{hours})"))


# A query has a thread for each core. This makes all machines alike.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
with up(*ONE_NODE) as cluster:
    load(cluster, "grid", map(body, range(0, METERS, PER_BODY)), writers=1)
    if not on_every_node(cluster, "flush"):
        verdict(False, "the flush failed")
    periods = [busiest(hours) for hours in range(1, TRIES + 1)]
conclude(set(periods) != {1}, f"periods with the greatest total: {periods}")
