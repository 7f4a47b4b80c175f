"""During a roll from 0.8.0, a consumer behind a load balancer gets the first rows of one large write again and again, and nothing later.

Kind: outage
Promise: "A cursor works on any node, across ... rolls" (docs/use/feed.md)
Takes: plain use, for as long as both releases serve, as while a canary waits
Shows: always
Trigger: One node runs 0.8.0 and one this build. A write of 100,000 rows fills several answers, and the consumer asks the nodes in turn. In the control both
    run 0.8.0.
Cause: A cursor within a slot has the count of its rows in 0.8.0, and a checksum of their order in this build (crates/feed/src/step.rs, `shares`). Each
    release takes the other's for a sign of a scrub, and begins the slot again. No level gates the checksum.
Siblings: with more nodes it takes a slot of more answers than the consumer gets from one release in a row.
"""

import json
import os

from finding import CONTROL, conclude
from rig import NEW, START, need, site

ROWS, REQUESTS, PREVIOUS = 100_000, 30, os.environ["WINDLASS_PREVIOUS_BINARY"]

with site(binary=PREVIOUS, nodes=2) as plant:
    plant.cluster.restart(plant.cluster.names[1], PREVIOUS if CONTROL else NEW)
    plant.save("plant", f"meter,id=m0 kwh=-1i {START}")
    cursor, seen = plant.feed("plant")[1][-1]["cursor"], []
    plant.save("plant", "\n".join(f"meter,id=m{number} kwh={number}i {START + 1}" for number in range(ROWS)))
    for turn in range(REQUESTS):
        status, reply = plant.cluster.ask(plant.cluster.names[turn % 2], f"/api/feed?db=plant&cursor={cursor}")
        need(status == 200, f"the feed got {status}")
        *lines, last = map(json.loads, reply.splitlines())
        cursor = last["cursor"]
        seen += [line["fields"]["kwh"] for line in lines if "time" in line]

conclude(len(set(seen)) < ROWS, f"{REQUESTS} answers had {len(seen)} rows, which were {len(set(seen))} of the {ROWS} that were written")
