"""Keys that were deleted on intact disks come back after --accept-loss on another ring, if their directory has left the map and is in use again.

Kind: leak
Promise: "Each key is linearizable" (docs/operate/store.md).
Takes: a rare combination: a ring goes on from a copy of a disk that is older than a move.
Shows: always
Trigger: Keys move off the second ring, and are deleted. After 30 s their directories get keys in subfolders. That ring goes on from an old copy with
    --accept-loss. The control does not wait.
Cause: crates/store/src/state/gate.rs:132 drops the receipts with the directory, so its next holder is given the old copies.
Siblings: bug_accept_loss_brings_back_keys_of_an_emptied_directory.py
"""

import time

from finding import CONTROL, conclude
from rig import stores

with stores.store("---+---") as processes:
    home, ring = processes.rings
    folders = [f"data/{number}/" for number in range(12)]
    for folder in folders:
        home[0].save(f"{folder}old", b"old")
    copy = stores.move_keys_off(ring)
    stores.need(stores.soon(lambda: all(home[0].s3("DELETE", f"{folder}old")[0] == 204 for folder in folders), 20), "a key is not deleted")
    time.sleep(0 if CONTROL else 30)
    objects = {f"{folder}sub/new": b"new" for folder in folders}
    for key, body in objects.items():
        home[0].save(key, body)
    stores.go_back(ring, copy)
    stores.until_merged(ring, home)
    bad = stores.unreadable(home[0], objects)
    back = [folder for folder in folders if home[0].get(f"{folder}old")[0] != 404]
conclude(bool(back or bad), f"{len(back)} of {len(folders)} deleted keys are back; of the new ones, {stores.tally(bad)}")
