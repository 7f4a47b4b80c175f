"""A longer retention or a higher limit that got 504 is made after a later line was refused by the former one.

Kind: wrong
Promise: docs/use/managing-data.md (a change that got 504 "comes before every write and change that is sent afterwards")
Takes: ordinary fault
Shows: always
Trigger: on MinIO, a proxy holds back the puts of catalog entries from the order's second entry on, so it gets 504. A line that only the new terms allow is
    then sent, and the puts are let through. The control holds none.
Expected: if the change is made, the line does not get 400, after which an agent drops it.
Got: 400, and then the change is made.
Cause: crates/ingest/src/resolve.rs refuses a line by a catalog in which the order is still announced.
Siblings: none seen
"""

import json
import threading
import time
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from cluster import http, up, wait_for
from finding import CONTROL, conclude
from proxy import minio

DATABASE, seen = "/api/v3/configure/database", []
OLD = time.time_ns() - 20 * 86400 * 10**9
CASES = [
    ("aged", "", {"retention_period": "9d"}, {"retention_period": "90d"}, f"t v=1i {OLD}", b"set retention", ("retention_period", "90d")),
    ("full", "/limits", {"columns": 1}, {"columns": 9}, "t w=1i", b"limit", ("column_limit", 9)),
]

with minio() as proxy, up(*proxy.flags) as cluster:
    url = cluster.nodes[0].url

    def put(path: str, body: dict) -> int:
        with closing(HTTPConnection(urlsplit(url).netloc, timeout=60)) as connection:
            connection.request("PUT", DATABASE + path, json.dumps(body), {"Authorization": f"Bearer {cluster.token}"})
            return connection.getresponse().status

    def write(db: str, line: str) -> int:
        return http(f"{url}/write?db={db}", cluster.token, line.encode(), 60)[0]

    for db, path, before, after, line, action, (key, value) in CASES:
        released, is_announced = threading.Event(), threading.Event()

        def hold(request, action=action, released=released, is_announced=is_announced):
            if request.method == "PUT" and request.key.startswith("catalog/log/") and not CONTROL:
                # The order's own entry has its deed, which names the client's address.
                if action in request.body and b"127.0.0.1" in request.body:
                    is_announced.set()
                if is_announced.is_set():
                    released.wait(60)
            return request.forward()

        wait_for("a first write", lambda db=db: write(db, "t v=1i") == 204)
        wait_for("the first terms", lambda db=db, path=path, before=before: put(path, {"db": db} | before | ({} if path else {"now": True})) == 200)
        proxy.rule = hold
        order, status = put(path, {"db": db} | after), write(db, line)
        released.set()
        # A later order comes after the outcome of the first.
        wait_for("the order's outcome", lambda db=db: put("/limits", {"db": db, "tables": 99}) == 200)
        listed = next(row for row in json.loads(http(url + DATABASE, cluster.token)[1]) if row["iox::database"] == db)
        seen.append((key, order, status, listed.get(key) == value))
conclude(any(status == 400 and is_made for _, _, status, is_made in seen), f"the terms, the order's and the line's status, and whether it was made: {seen}")
