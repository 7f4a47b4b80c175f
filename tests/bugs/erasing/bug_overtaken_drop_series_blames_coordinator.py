"""During an upgrade, one of two `DROP SERIES` at once gets 503 for an older coordinator, although the coordinator is new.

Kind: other
Promise: docs/reference/influxql.md (503 "while the coordinator runs a release before 0.7.0"; a statement "is worked out again" if its measurements are dropped)
Takes: plain use, two requests at once, beside a node of the last release
Shows: always, within a few rounds
Trigger: a table with its own period gets `DROP SERIES` twice at once. The control sends them in turn.
Expected: both succeed.
Got: 503, "the coordinator runs a release that would also take a measurement's own retention".
Cause: crates/influxql/src/erase/mod.rs, `commit`. Where releases are mixed it takes every 404 for the guard's, also that of an overtaken statement.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster import previous, product, up, wait_for
from finding import CONTROL, conclude
from rig import Rig

LAST, DROP, ROUNDS = previous(), "DROP SERIES FROM t", 100

with up("--nodes", "2", "--store-nodes", "1", "--", "--grace", "0s", binary=LAST) as cluster, ThreadPoolExecutor(1 if CONTROL else 2) as pool:
    it, (new, old) = Rig(cluster), cluster.nodes
    new.restart(product())
    period = {"db": "plant", "table": "t", "retention_period": "90d", "now": True}
    wait_for("a first write", lambda: it.try_write("plant", ["t v=1i"])[0] == 204)
    wait_for("the period", lambda: it.call("PUT", "/api/v3/configure/table", body=period)[0] == 200)
    wait_for("a new coordinator", lambda: not it.influxql("plant", DROP) or old.restart(LAST) < 0)
    for _ in range(ROUNDS):
        wait_for("a write", lambda: it.try_write("plant", ["t v=1i"])[0] == 204)
        errors = list(pool.map(lambda _: it.influxql("plant", DROP), range(2)))
        if is_blamed := None in errors and "coordinator runs" in str(errors):
            break

conclude(is_blamed, f"the last two statements gave {errors}")
