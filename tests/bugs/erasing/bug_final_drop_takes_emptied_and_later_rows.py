"""The final drop of an emptied table destroys both the emptied rows and a row that is written while it is on its way.

Kind: loss
Promise: docs/reference/influxql.md (once the table is written to, "`--now` does not apply" to the emptied rows)
Takes: ordinary fault
Shows: always
Trigger: after `DROP SERIES`, the node that is given `table drop --now` is paused as its announcement is put, until that has been called off. A row is
    written through another node. The control gives the order after that write.
Expected: either the drop comes first, and the row stays, or the write does, and the emptied rows can be brought back.
Got: both are gone for good.
Cause: crates/server/src/routes/configure/tables.rs, `destroy_with_emptied`. It adds the purges if the table stands in at the lookup, and the coordinator
    does not ask whether it still does.
"""

from cluster import up, wait_for
from finding import conclude
from proxy import minio
from rig import Rig
from stall import stalled

API, NAMED = "/api/v3/configure/", {"db": "plant", "table": "t"}

with minio() as proxy, up("--nodes", "3", *proxy.flags) as cluster:
    it = Rig(cluster)
    wait_for("a first write", lambda: it.try_write("plant", ["t v=1i"])[0] == 204)
    wait_for("the period", lambda: it.call("PUT", API + "table", body=NAMED | {"retention_period": "90d", "now": True})[0] == 200)
    wait_for("the emptying", lambda: not it.influxql("plant", "DROP SERIES FROM t"))
    with stalled(it, proxy, "plant", b"drop", lambda asked: asked.call("DELETE", API + "table", NAMED | {"now": "true"})):
        wait_for("the later write", lambda: it.try_write("plant", ["t v=2i"])[0] == 204)
    later = it.count("plant", "t")
    undrop = it.call("POST", API + "undrop", body=NAMED | {"as": "emptied"})[0]

conclude(later == 0 and undrop == 404, f"{later} later rows are left, and the undrop of the emptied ones got {undrop}")
