"""Once a dead writer's lost last slot has been put back, a restore to a time in the outage succeeds without that slot's rows.

Kind: wrong
Promise: A copy "has every write that was acknowledged a second before that time", or the restore gets 409 (docs/use/past.md). "To fill the gap, put the slot
    back under its key" (crates/stream/README.md)
Takes: a rare combination: a writer dies before its next cut, and its last slot is lost and put back after the restart
Shows: always; 0.8.0 answers 409
Trigger: A row is acknowledged and flushed, and the node is killed. The time that is restored is 3 s later. In the control the slot is not lost.
Cause: `with_uncut_writes` (crates/shard/src/past/restore/moment.rs) goes by the successor's note of the last slot. That slot could not be read then, and
    `fill_gap` (crates/stream/src/gaps.rs) ends the refusal without adding to the note.
Siblings: none known.
"""

import time

from finding import CONTROL, conclude
from rig import count, flush, need, quiet_moment, site
from rigs import rig_of

admitted = rig_of("admitted")

with site("--grace", "0s") as plant:
    bucket = admitted.main_bucket(plant)
    plant.save("plant", "meter kwh=1 1")
    time.sleep(2)
    # This one is cut at once, so the next cut is 0.75 s away.
    plant.save("plant", "meter kwh=2 2")
    time.sleep(0.15)
    earlier = set(bucket.slots())
    plant.save("plant", "meter kwh=3 3")
    flush(plant)
    plant.kill(*plant.nodes)
    time.sleep(1.5)
    moment, lost = quiet_moment(), {} if CONTROL else bucket.copies(set(bucket.slots()) - earlier)
    for key in lost:
        bucket.delete(key)
    plant.nodes[0].entry["argv"] += ["--flush-interval", "1s"]
    plant.revive()
    plant.await_ready()
    plant.save("plant", "meter kwh=4 4")
    time.sleep(8)
    for key, body in lost.items():
        bucket.put(key, body)
    time.sleep(5)
    status, text, _ = plant.ask("POST", "/api/v3/restore", {"db": "plant", "at": moment, "as": "copy"})
    need(status in (200, 409), f"a copy or a refusal: {status} {text}")
    restored = count(plant, "copy", "meter") if status == 200 else None
    conclude(restored not in (3, None), f"the restore gets {status}, and has {restored} of the 3 rows that were acknowledged before its time")
