"""A token that has expired still reads and writes through a node whose clock is behind.

Kind: leak
Promise: T5, W11 (exception X37, contradiction K8)
Takes: ordinary fault
Shows: always
Trigger: One node of three runs 10 minutes behind. A token that lasts 3 s is made through another node. After 8 s it is used on both.
    The control leaves the clock right.
Expected: 401 on both. The store's clock and the recorded time are right, and retention already goes by the middle of the three.
Got: 401 on the right node; 200 and 204 on the other.
Cause: crates/server/src/access.rs:68 and :184 compare the expiry with this node's wall clock alone.
Siblings: The expiry is also computed from the clock of the node that makes the token, so one that is ahead makes tokens last longer.
"""

import json
import time

from cluster import http, up
from finding import CONTROL, conclude
from network import query_path, save, write_path
from rig import clock, need, order

with up("--", "--grace", "0s") as cluster:
    right, slow = cluster.nodes[0], cluster.nodes[2]
    save(cluster, right, "plant", "t v=1i 1")
    slow.entry["env"] |= clock(0 if CONTROL else -600)
    slow.restart()
    grant = {"resource_type": "db", "resource_names": ["plant"], "actions": ["read", "write"]}
    token = json.loads(order(cluster, "POST", "/api/v3/configure/token", {"token_name": "guest", "permissions": [grant], "expiry_secs": 3}))["token"]

    def use(url: str) -> list[int]:
        return [http(url + query_path("plant", "SELECT v FROM t"), token)[0], http(url + write_path("plant"), token, b"t v=2i 2")[0]]

    need(use(right.url) == [200, 204], "the new token does not work")
    time.sleep(8)
    on_right, on_slow = use(right.url), use(slow.url)
conclude(
    any(0 < status < 300 for status in on_right + on_slow), f"5 s past its expiry, a query and a write got {on_right} on one node and {on_slow} on the other"
)
