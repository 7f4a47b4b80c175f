"""A drop or rename that got 504 is made after a later line was refused because of what it removes.

Kind: wrong
Promise: E11, docs/use/managing-data.md (a change that got 504 "comes before every write and change that is sent afterwards: those that it would touch wait")
Takes: ordinary fault
Shows: always
Trigger: on MinIO, a proxy holds back the puts of catalog entries from the order's second entry on, so it gets 504. A line is then sent that gives the
    dropped field another type, or needs the room of the dropped table, or is too old for it. The puts are let through. The control holds none.
Expected: if the change is made, the line does not get 400, after which an agent drops it.
Got: 400, and then the change is made.
Cause: crates/ingest/src/resolve.rs. Before it refuses a line, it waits only for announced periods and limits. `Need::Conflict` goes by a schema whose
    drop is announced, and so do the refusals for a limit and for age.
Siblings: bug_late_terms_refuse_later_lines.py. The same for the drop of a database.
"""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from cluster import http, up, wait_for
from finding import CONTROL, conclude
from proxy import minio

API, seen = "/api/v3/configure/", []
OLD = time.time_ns() - 20 * 86400 * 10**9
DROP_TABLE = "DELETE", "table?db={db}&table=t", None
# The terms that are set first, the order, and the line.
CASES = {
    "dropped": (None, ("DELETE", "field?db={db}&table=t&field=v", None), "t v=1.5"),
    "renamed": (None, ("PUT", "field", {"table": "t", "field": "v", "new_name": "old"}), "t v=1.5"),
    "full": (("database/limits", {"tables": 1}), DROP_TABLE, "u v=1i"),
    "aged": (("table", {"table": "t", "retention_period": "9d", "now": True}), DROP_TABLE, f"t v=1i {OLD}"),
}

with minio() as proxy, up(*proxy.flags) as cluster:
    url = cluster.nodes[0].url

    def call(db: str, method: str, path: str, body: dict | None) -> int:
        with closing(HTTPConnection(urlsplit(url).netloc, timeout=60)) as connection:
            text = body and json.dumps({"db": db} | body)
            connection.request(method, API + path.format(db=db), text, {"Authorization": f"Bearer {cluster.token}"})
            return connection.getresponse().status

    def write(db: str, line: str) -> int:
        return http(f"{url}/write?db={db}", cluster.token, line.encode(), 60)[0]

    for db, (terms, order, line) in CASES.items():
        released, is_announced, landed = (threading.Event() for _ in range(3))

        def hold(request, released=released, is_announced=is_announced, landed=landed):
            if request.method == "PUT" and request.key.startswith("catalog/log/") and not CONTROL:
                # The order's own entry has its deed, which names the client's address. It lands before any that calls it off.
                if is_announced.is_set():
                    landed.wait(60)
                elif (b"drop" in request.body or b"rename" in request.body) and b"127.0.0.1" in request.body:
                    is_announced.set()
                    released.wait(60)
                    reply = request.forward()
                    landed.set()
                    return reply
            return request.forward()

        wait_for("a first write", lambda db=db: write(db, "t v=1i,w=1i") == 204)
        wait_for("the first terms", lambda db=db, terms=terms: not terms or call(db, "PUT", *terms) == 200)
        proxy.rule = hold
        ordered = call(db, *order)
        with ThreadPoolExecutor(1) as pool:
            written = pool.submit(write, db, line)
            time.sleep(1)
            released.set()
        # A later order comes after the outcome of the first. If that was made, the same line is now taken.
        wait_for("the order's outcome", lambda db=db: call(db, "PUT", "database/limits", {"columns": 99}) == 200)
        seen.append((db, ordered, written.result(), write(db, line)))
conclude(any(first == 400 and again == 204 for _, _, first, again in seen), f"the case, and the status of the order, the line and its repeat: {seen}")
