"""A consumer that last asked during an undelete, and goes on after a rollback to 0.8.0, never gets the event `undelete`.

Kind: loss
Promise: "A cursor works on any node, across ... rolls", and the rows of an `undelete` "are not delivered again, so query them" (docs/use/feed.md).
    A copy that follows the feed lacks those rows for good
Takes: a rare combination: an undelete just before a rollback, or during its first step
Shows: always
Trigger: Every node runs this build. A consumer asks between the two entries of an undelete. One node is then restarted as 0.8.0, and takes the
    consumer's next request. In the control it is restarted as this build.
Expected: the event, once or twice.
Got: none.
Cause: `graft` (crates/catalog/src/draft/past.rs) decides by the roster of that moment that the event comes at the end. 0.8.0 may join later, and
    tells of it only at the beginning, which the cursor has passed.
Siblings: rolling/bug_feed_loses_undelete_between_releases.py, in which 0.8.0 runs from the start.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from cluster import lower
from finding import CONTROL, conclude
from rig import count, follow, need, order, site

with site(nodes=2, latency="150,30") as plant, ThreadPoolExecutor() as pool:
    lower(plant.folder)
    for part in range(4):
        plant.save("plant", "\n".join(f"meter,id=m{number} kwh=1 {10**18 + part}" for number in range(100_000)))
    order(plant, "POST", "delete", {"db": "plant", "table": "meter", "start": "2000-01-01T00:00:00Z"})
    _, cursor = follow(plant, "plant")
    undelete = pool.submit(order, plant, "POST", "undelete", {"db": "plant", "table": "meter"})
    while " GRAFT " not in plant.must("catalog", "log", "--limit", "10000"):
        need(not undelete.done(), "the undelete to begin")
    lines, cursor = follow(plant, "plant", cursor)
    need(not undelete.done(), "an undelete that is under way")
    undelete.result()
    plant.nodes[0].restart(None if CONTROL else os.environ["WINDLASS_PREVIOUS_BINARY"])
    need(count(plant, "plant", "meter") == 400_000, "the rows to be back")
    events = [it.get("event") for it in lines + follow(plant, "plant", cursor)[0]]
    conclude("undelete" not in events, f"400,000 rows are back, and the consumer has caught up with the events {events}")
