"""Deleted keys can be read after --accept-loss, for as long as the ring that they had moved to is away.

Kind: leak
Promise: "Each key is linearizable" (docs/operate/store.md).
Takes: rare faults
Shows: always
Trigger: Keys move off the second of three rings, and are deleted. Their directories are placed on that ring anew. It goes on from an old copy with
    --accept-loss while the third ring is down. In the control the third runs.
Cause: crates/store/src/balance/revived.rs, `drop_own`, reads only the receipts of the groups that are running, and then serves.
Siblings: bug_accept_loss_brings_back_keys_of_a_directory_that_came_back.py
"""

import signal
import time

from finding import CONTROL, conclude
from rig import stores

with stores.store("---+---+---") as processes:
    home, ring, third = processes.rings
    deleted = [f"data/{number % 18}/sub/{number}" for number in range(90)]
    for key in deleted:
        home[0].save(key, b"old")
    copy = stores.move_keys_off(ring)
    stores.need(stores.soon(lambda: all(home[0].s3("DELETE", key)[0] == 204 for key in deleted), 20), "a key is not deleted")
    stores.need(stores.soon(lambda: processes.count("directories", 0) == 0, 90), "the directories stay in the map")
    # Only the second ring has room, so the directories go there.
    for process in [home[-1], third[-1], ring[-1]]:
        process.stop(signal.SIGTERM)
        process.start(*[] if process in ring else ["--min-free=1EB"])
        stores.until_ready(processes.all)
    time.sleep(1)
    for number in range(18):
        home[0].save(f"data/{number}/sub/new", b"new")
    for process in [] if CONTROL else third:
        process.stop()
    stores.lose_disks(ring, copy)
    for process in ring:
        process.start("--accept-loss")
    stores.soon(lambda: all(it.ready() for it in ring), 10)
    back = {key for key in deleted[:18] if home[0].s3("GET", key, seconds=1)[0] == 200}
    for process in [] if CONTROL else third:
        process.start()
    stores.until_ready(processes.all, 60)
    stores.need(stores.soon(lambda: all(home[0].get(key)[0] == 404 for key in deleted), 40), "the deleted keys do not all get 404 in the end")
conclude(bool(back), f"{len(back)} of 18 deleted keys could be read")
