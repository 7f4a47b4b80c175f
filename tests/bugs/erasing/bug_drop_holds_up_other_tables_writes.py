"""While the drop of one table is slow, a write to another table gets 503 and saves nothing, if one of its lines is bad.

Kind: outage
Promise: crates/log/README.md, "Orders", and docs/use/managing-data.md (of the writes after a change, "those that it would touch wait")
Takes: ordinary fault
Shows: always. Release 0.5.0 saves the good line and answers 400 at once
Trigger: on MinIO, a proxy holds back the puts of catalog entries from the second entry of the drop of `u` on. Two writes to `t` follow, each with a
    good line, and one of another type or one that is too old. In the control, the order that is held back describes `u`.
Expected: 400 for the bad line, and the good one is saved. No drop of `u` can change the types or the period of `t`.
Got: 503 after 4 s. An agent with one bad line in each batch saves nothing for as long as the drop takes.
Cause: crates/catalog/src/announcement.rs, `announced_drops`, gives those of the whole database, and crates/ingest/src/resolve.rs waits for all of
    them before any refusal. Only a limit of the database can depend on another table.
Siblings: the drop or rename of a field of `u`, its undrop, and `DELETE FROM u`, which takes no name at all.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up, wait_for
from finding import CONTROL, conclude
from proxy import minio
from rig import SECOND, Rig, need

API, OLD = "/api/v3/configure/", time.time_ns() - 20 * 86400 * SECOND
DEED = b"describe" if CONTROL else b"drop"
is_held, released = threading.Event(), threading.Event()


def hold(request):
    # The order's own entry has its deed, which names the client's address.
    is_order = DEED in request.body and b"127.0.0.1" in request.body
    if request.method == "PUT" and request.key.startswith("catalog/log/") and (is_order or is_held.is_set()):
        is_held.set()
        released.wait(60)
    return request.forward()


with minio() as proxy, up(*proxy.flags) as cluster, ThreadPoolExecutor(3) as pool:
    it = Rig(cluster)
    wait_for("a first write", lambda: it.try_write("plant", ["t v=1i", "u v=1i"])[0] == 204)
    wait_for("the period", lambda: it.call("PUT", API + "database", body={"db": "plant", "retention_period": "9d", "now": True})[0] == 200)
    wait_for("a second write", lambda: it.try_write("plant", ["t v=1i"])[0] == 204)
    proxy.rule, named = hold, {"db": "plant", "table": "u"}
    if CONTROL:
        pool.submit(it.call, "PUT", API + "description", body=named | {"description": "spare"})
    else:
        pool.submit(it.call, "DELETE", API + "table", named)
    need(is_held.wait(30), "the order's entry")
    batches = [["t v=2i", "t v=1.5"], ["t v=3i", f"t v=1i {OLD}"]]
    statuses = [status for status, _ in pool.map(lambda lines: it.try_write("plant", lines), batches)]
    released.set()
conclude(statuses == [503, 503], f"the writes with a line of another type and with an old one got {statuses}")
