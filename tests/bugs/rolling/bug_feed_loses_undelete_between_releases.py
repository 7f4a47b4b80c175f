"""During a roll from 0.8.0, a consumer that asks a new node while an undelete runs, and an old one afterwards, never gets the event `undelete`.

Kind: loss
Promise: "A cursor works on any node, across ... rolls", and "`undelete` comes once its rows are back. They are not delivered again, so query them"
    (docs/use/feed.md). A copy that follows the feed lacks those rows for good
Takes: plain use, during a roll or its way back
Shows: always
Trigger: One node runs 0.8.0 and one this build. A consumer asks the new node once between the two entries of an undelete, and then the old node.
    The control asks the old node both times.
Cause: 0.8.0 makes the event of the entry that begins the graft, and this build of the entry that ends it (crates/feed/src/step.rs, `pass_entry`). No level
    gates that, and the cursor does not say that it has passed a beginning untold.
Siblings: in the other order the event comes twice, which is harmless.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import NEW, START, Site, need, site, within

ROWS, PARTS = 100_000, 6

with site(binary=os.environ["WINDLASS_PREVIOUS_BINARY"], nodes=2) as old, ThreadPoolExecutor(1) as operator:
    new = Site(old.cluster)
    new.node = old.cluster.names[1]
    old.cluster.restart(new.node, NEW)
    for part in range(PARTS):
        old.save("plant", "\n".join(f"meter,id=m{number} kwh=1 {START + part}" for number in range(ROWS)))
    cursor = old.feed("plant")[1][-1]["cursor"]
    old.must("POST", "/api/v3/delete", {"db": "plant", "table": "meter", "start": "2020-01-01T00:00:00Z"})
    undelete = operator.submit(old.must, "POST", "/api/v3/undelete", {"db": "plant", "table": "meter"})
    need(within(15, lambda: " GRAFT " in old.log()), "the undelete did not begin")
    _, during = (old if CONTROL else new).feed("plant", cursor)
    need(not undelete.done(), "the undelete has ended too soon")
    undelete.result()
    status, after = old.feed("plant", during[-1]["cursor"])
    need(status == 200, f"the feed got {status}")
    need(old.rows("plant", "SELECT count(*) AS n FROM meter") == [{"n": ROWS * PARTS}], "the rows are not back")
    events = [line["event"] for line in during + after if "event" in line]

conclude("undelete" not in events, f"{ROWS * PARTS} rows were deleted and are back, and the feed has caught up with the events {events}")
