"""A change of the default policy that got 504 is made after a write that was sent later, so that write is filed under the former default.

Kind: loss
Promise: docs/use/managing-data.md (a change that got 504 "comes before every write and change that is sent afterwards"), docs/start/guarantees.md (a delete, a drop
    "or another change" can apply late, "but before any write or change that is sent afterwards")
Takes: ordinary fault
Shows: always
Trigger: on MinIO, a proxy holds back the puts of catalog entries from the second entry of `ALTER RETENTION POLICY week ON plant DEFAULT` on. The
    statement fails with an unknown outcome. A point that names no policy is then sent, and the puts are let through. The control holds none.
Expected: if `week` becomes the default, the point is in it, or its write has failed.
Got: the point gets 204 and lies in `autogen`, and a query that names no policy does not show it.
Cause: crates/catalog/src/announcement.rs, `reach_of`. The order is announced, but with no reach, so no batch waits for it.
Siblings: likely a late longer retention, before which a line that it keeps gets 400, and a late `database limit`.
"""

import json
import threading
from urllib.parse import urlencode

from cluster import http, up, wait_for
from finding import CONTROL, conclude
from proxy import minio

with minio() as proxy, up(*proxy.flags) as cluster:
    url, released, is_announced = cluster.nodes[0].url, threading.Event(), threading.Event()

    def run(statement: str) -> dict:
        status, body = http(f"{url}/query?" + urlencode({"db": "plant", "q": statement}), cluster.token, b"", 60)
        return json.loads(body)["results"][0] if status == 200 else {"error": status}

    def write(query: str, value: int) -> int:
        return http(f"{url}/write?db=plant{query}", cluster.token, f"t v={value}i {value}".encode(), 60)[0]

    def hold(request):
        if request.method == "PUT" and request.key.startswith("catalog/log/") and not CONTROL:
            # The order's own entry has its deed, which names the client's address.
            if b"set default policy" in request.body and b"127.0.0.1" in request.body:
                is_announced.set()
            if is_announced.is_set():
                released.wait(60)
        return request.forward()

    for query in "&rp=autogen", "&rp=week":
        wait_for("a first write", lambda query=query: write(query, 1) == 204)
    proxy.rule = hold
    outcome = run("ALTER RETENTION POLICY week ON plant DEFAULT")
    status = write("", 2)
    released.set()
    # A later order comes after the outcome of the first.
    wait_for("the order's outcome", lambda: "error" not in run("CREATE DATABASE other"))
    default = [row[0] for row in run("SHOW RETENTION POLICIES")["series"][0]["values"] if row[-1]]
    values = [row[1] for row in run("SELECT v FROM t")["series"][0]["values"]]
conclude(status == 204 and 2 not in values, f"the change got {outcome}, the write {status}; the default is {default}, and holds {values}")
