"""An undrop that got 504 is made after a later line was refused for an age that the table's own period allows.

Kind: wrong
Promise: docs/use/managing-data.md (a change that got 504 "comes before every write and change that is sent afterwards")
Takes: ordinary fault
Shows: always
Trigger: a table with a period of 90 days, in a database with one of 9, has been dropped. On MinIO, a proxy holds back the undrop's second entry, so it
    gets 504. A line of 20 days is then sent for that table, and the entry is let through. The control holds none.
Expected: if the table comes back, the line does not get 400, after which an agent drops it.
Got: 400, and then the table comes back.
Cause: crates/catalog/src/announcement.rs, `reach_of`. An undrop is announced with no reach, so the refusal does not wait for it.
Siblings: bug_late_drop_refuses_later_lines.py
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

LINE = f"t v=1i {time.time_ns() - 20 * 86400 * 10**9}"
released, is_announced, landed = (threading.Event() for _ in range(3))


def hold(request):
    if request.method == "PUT" and request.key.startswith("catalog/log/") and not CONTROL:
        # The order's own entry has its deed, which names the client's address. It lands before any that calls it off.
        if is_announced.is_set():
            landed.wait(60)
        elif b"plant" in request.body and b"127.0.0.1" in request.body:
            is_announced.set()
            released.wait(60)
            reply = request.forward()
            landed.set()
            return reply
    return request.forward()


with minio() as proxy, up(*proxy.flags) as cluster:
    url = cluster.nodes[0].url

    def call(method: str, path: str, **body: object) -> int:
        with closing(HTTPConnection(urlsplit(url).netloc, timeout=60)) as connection:
            text = json.dumps({"db": "plant"} | body) if body else None
            connection.request(method, f"/api/v3/configure/{path}", text, {"Authorization": f"Bearer {cluster.token}"})
            return connection.getresponse().status

    def write() -> int:
        return http(f"{url}/write?db=plant", cluster.token, LINE.encode(), 60)[0]

    wait_for("a first write", lambda: write() == 204)
    wait_for("the table's period", lambda: call("PUT", "table", table="t", retention_period="90d", now=True) == 200)
    wait_for("the database's period", lambda: call("PUT", "database", retention_period="9d", now=True) == 200)
    wait_for("the drop", lambda: call("DELETE", "table?db=plant&table=t") in (200, 404))
    proxy.rule = hold
    ordered = call("POST", "undrop", table="t")
    with ThreadPoolExecutor(1) as pool:
        written = pool.submit(write)
        time.sleep(2)
        released.set()
    # A later order comes after the outcome of the first. If that was made, the same line is now taken.
    wait_for("the order's outcome", lambda: call("PUT", "database/limits", columns=99) == 200)
    status, again = written.result(), write()
conclude(status == 400 and again == 204, f"the undrop got {ordered}, the line {status}, and its repeat {again}")
