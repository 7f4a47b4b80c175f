"""While the store refuses the catalog's checkpoints, views and descriptions go on filling the log's tail, which every node keeps in memory.

Kind: outage
Promise: L5, "A node stays within `--memory`"
Takes: a rare combination
Shows: every run
Trigger: A proxy answers 503 to puts under `catalog/checkpoint/`. A description of 60 KB is replaced 900 times, and then a view.
    With 2,600 such views a node of 320 MiB had reached 301, and was still growing. The control's proxy passes them.
Cause: Only new databases, tables and columns were refused for a full tail (`check_tail` in crates/catalog/src/draft/schema.rs).
Siblings: bug_log_tail_grows_while_checkpoints_fail.py. Small records still add to the tail.
"""

import json
import random

from cluster import wait_for
from finding import CONTROL, conclude
from proxy import GATEWAY_503, Request, minio
from rig import need, smallest

# The tail of this node is full at 40 MiB.
CHANGES = 900


def rule(request: Request) -> bytes:
    return GATEWAY_503 if request.method == "PUT" and request.key.startswith("catalog/checkpoint/") else request.forward()


def describe(text: str) -> int:
    return node.call("PUT", "/api/v3/configure/description", json.dumps({"db": "plant", "table": "t", "description": text}).encode())[0]


def define(text: str) -> int:
    return node.sql(f"CREATE OR REPLACE VIEW w AS SELECT '{text}' AS a")[0]


with minio() as gateway, smallest(*gateway.flags) as node:
    node.save("t v=1 1")
    need(describe("first") == 200 and define("first") == 200, "the first changes were refused")
    gateway.rule = Request.forward if CONTROL else rule
    taken = 0
    while taken < CHANGES and (status := describe(random.randbytes(30_000).hex())) != 503:
        need(status in (200, 504), f"a description got {status}")
        taken += 1
    viewed = define("second")
    need(viewed == 200 and taken == CHANGES if CONTROL else viewed in (200, 503), f"{taken} descriptions were taken, and a view got {viewed}")
    need(describe("") == 200 and node.sql("DROP VIEW w")[0] == 200, "a removal was refused")
    gateway.rule = Request.forward
    wait_for("both to be taken again", lambda: describe("last") == 200 and define("last") == 200)
conclude(not CONTROL and (taken == CHANGES or viewed == 200), f"{taken} descriptions were taken, and a view then got {viewed}")
