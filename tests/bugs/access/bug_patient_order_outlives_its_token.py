"""A drop that waits through an outage of the store is carried out long after its named operator's token has expired.

Kind: leak
Promise: docs/operate/securing.md ("A request that is under way makes no further change"), CHANGELOG.md (an expiry "also stops requests that are under way")
Takes: ordinary fault
Shows: always. Before orders were announced, the held put itself landed late, with or without the header
Trigger: the store takes no puts for 9 s. A token with 3 s left asks for a final drop with `Prefer: wait=60`, as the commands do. In the control the
    request has no such header.
Expected: the table stays, since the order had not even been announced when the token expired.
Got: 200, and the table is destroyed 6 s after the expiry. The wait may be 600 s.
Cause: crates/server/src/routes/order.rs:40 confirms the author once, and crates/log/src/order.rs then announces, commits and begins again without asking.
Siblings: a revocation that lands between the two entries.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection

from cluster import up
from finding import CONTROL, conclude
from proxy import minio, puts_held
from rig import User, need, token


def drop(user: User) -> int:
    connection = HTTPConnection(user.address.netloc, timeout=60)
    headers = {"Authorization": f"Bearer {user.token}"} | ({} if CONTROL else {"Prefer": "wait=60"})
    connection.request("DELETE", "/api/v3/configure/table?db=plant&table=m&now=true", headers=headers)
    return connection.getresponse().status


with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", "--threads", "2") as cluster, ThreadPoolExecutor(1) as pool:
    operator = User(cluster)
    need(operator.write("plant", "m v=1i 1") == 204, "a write")
    guest = token(cluster, "ana", "--operator", "--expires", "3s")
    with puts_held(gateway):
        dropping = pool.submit(drop, guest)
        time.sleep(9)
    status = dropping.result()
    time.sleep(2)
    values = operator.values("plant")

conclude(not values, f"the drop got {status}, and the table has {values}")
