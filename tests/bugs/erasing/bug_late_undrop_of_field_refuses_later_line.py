"""A field's undrop that got 504 is made after a later line with that field was refused for the limit on columns.

Kind: wrong
Promise: docs/use/managing-data.md (a change that got 504 "comes before every write and change that is sent afterwards: those that it would touch wait")
Takes: ordinary fault
Shows: always
Trigger: a dropped field's room has been taken. On MinIO, a proxy holds back the puts of catalog entries from the undrop's second entry on, so it gets
    504. A line with that field is sent, and the puts are let through. The control holds none.
Expected: if the undrop is made, the line does not get 400, after which an agent drops it.
Got: 400, and then the field is back.
Cause: crates/catalog/src/announcement.rs, `reach_of`, gives the undrop of a table a reach, but none to that of a field.
Siblings: history/bug_late_undrop_refuses_later_lines.py.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up, wait_for
from finding import CONTROL, conclude
from proxy import minio
from rig import Rig

API, FIELD = "/api/v3/configure/", {"db": "plant", "table": "t", "field": "v"}
released, is_held, landed = (threading.Event() for _ in range(3))


def hold(request):
    if request.method == "PUT" and request.key.startswith("catalog/log/") and not CONTROL:
        # The order's own entry has its deed, which names the client's address. It lands before any that calls it off.
        if is_held.is_set():
            landed.wait(60)
        elif b"undrop" in request.body and b"127.0.0.1" in request.body:
            is_held.set()
            released.wait(60)
            reply = request.forward()
            landed.set()
            return reply
    return request.forward()


with minio() as proxy, up(*proxy.flags) as cluster, ThreadPoolExecutor(1) as pool:
    it = Rig(cluster)

    def limit() -> bool:
        return it.call("PUT", API + "database/limits", body={"db": "plant", "columns": 2})[0] == 200

    wait_for("a first write", lambda: it.try_write("plant", ["t v=1i,w=1i"])[0] == 204)
    wait_for("the limit", limit)
    wait_for("the drop", lambda: it.call("DELETE", API + "field", FIELD)[0] in (200, 404))
    wait_for("another field", lambda: it.try_write("plant", ["t z=1i"])[0] == 204)
    proxy.rule = hold
    ordered = it.call("POST", API + "undrop", body=FIELD)[0]
    written = pool.submit(it.try_write, "plant", ["t v=2i"])
    time.sleep(1)
    released.set()
    # A later order comes after the outcome of the first.
    wait_for("the undrop's outcome", limit)
    first, again = written.result()[0], it.try_write("plant", ["t v=2i"])[0]
conclude(first == 400 and again == 204, f"the undrop got {ordered}, the line {first}, and its repeat {again}")
