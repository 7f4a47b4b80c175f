"""A lowering to a level that still has followers never ends while one is in use.

Kind: outage
Promise: docs/operate/going-back.md, "Each member ... lets the queries end that it began earlier"; `upgrade lower --to`, "That release, or its level"
Takes: no fault
Shows: always
Trigger: A dashboard asks a query node twice a second, and the level is lowered by one. In the control it asks another node.
Expected: The level falls within seconds. Meanwhile `finalize` and any other lowering are refused.
Cause: crates/shard/src/follower/keep_up.rs takes `log.underway()` for a follower's whole life, and a follower only ends for a lowering that
    gives up its own row. So the status shows "requests that began earlier" for good.
Siblings: an heir does the same, with no query at all, until its shard moves.
"""

import json
import time

from cluster import up, wait_for
from finding import CONTROL, conclude
from network import call, read, save
from rig import need

with up("--nodes", "2", "--query-nodes", "1", "--store-nodes", "1") as cluster:
    node = cluster.nodes[0]
    asked = node if CONTROL else next(it for it in cluster.processes if it.entry["role"] == "query")
    save(cluster, node, "plant", "t v=1i 1")

    def dashboard() -> bool:
        time.sleep(0.5)
        return read(cluster, asked, "plant", "SELECT v FROM t") == [{"v": 1}]

    def follows() -> bool:
        return "\nwindlass_followed_shards 1" in call(cluster, asked, "GET", "/metrics")[1]

    wait_for("a follower", lambda: dashboard() and (CONTROL or follows()))
    to, began, lowering = cluster.status()["committed_level"] - 1, time.monotonic(), {"summary": ""}
    while lowering and time.monotonic() - began < 150:
        need(dashboard(), "the dashboard's answer")
        status, text = call(cluster, node, "POST", f"/api/upgrade/lower?to={to}", seconds=60)
        need(status == 200, f"the order: {text}")
        lowering = json.loads(text)["upgrade"]["lowering"]

conclude(bool(lowering), f"after {time.monotonic() - began:.0f} s: {lowering['summary'] if lowering else 'lowered'}")
