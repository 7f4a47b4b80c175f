"""Deleted keys of a directory that came back to its ring stay for good if that ring accepts its loss under 0.8.0.

Kind: leak
Promise: "Each key is linearizable" (docs/operate/store.md).
Takes: a rare combination: a ring goes on from a copy of a disk that is older than a move.
Shows: always
Trigger: As in its sibling, but the second ring accepts its loss under 0.8.0, so that only the root group's leader can find the keys. A client puts
    half of them again meanwhile. In the control the ring stays full.
Cause: crates/store/src/balance/compare.rs, `realign`, looks only at keys in slices that are another group's.
Siblings: bug_accept_loss_brings_back_keys_of_a_directory_that_came_back.py
"""

import os
import time

from finding import CONTROL, conclude
from rig import stores

with stores.store("---+---") as processes:
    home, ring = processes.rings
    keys = [f"data/{number % 6}/sub/{number}" for number in range(160)]
    for key in keys:
        home[0].save(key, b"old")
    copy = stores.move_keys_off(ring)
    stores.need(stores.soon(lambda: all(home[0].s3("DELETE", key)[0] == 204 for key in keys), 20), "a key is not deleted")
    stores.need(stores.soon(lambda: processes.count("directories", 0) == 0, 90), "the directories stay in the map")
    stores.restart_each([] if CONTROL else ring[-1:])
    time.sleep(1)
    for number in range(6):
        home[0].save(f"data/{number}/sub/new", b"new")
    os.environ["WINDLASS_BINARY"] = os.environ["WINDLASS_PREVIOUS_BINARY"]
    stores.go_back(ring, copy)
    deleted, renewed = keys[:80], dict.fromkeys(keys[80:], b"again")
    for key, body in renewed.items():
        home[0].save(key, body)
    stores.soon(lambda: all(home[0].get(key)[0] == 404 for key in deleted), 20)
    back, lost = [key for key in deleted if home[0].get(key)[0] == 200], stores.unreadable(home[0], renewed)
conclude(bool(back or lost), f"{len(back)} of {len(deleted)} deleted keys are back; of those that were put again, {stores.tally(lost)}")
