"""Deleted keys come back after --accept-loss if their directory has left the map, and has been placed anew on the very ring that then goes back.

Kind: leak
Promise: "Each key is linearizable" (docs/operate/store.md).
Takes: a rare combination: a ring goes on from a copy of a disk that is older than a move.
Shows: always
Trigger: Keys move off the second ring, and are deleted. After 30 s that ring has room again, and their directories get keys in subfolders. It goes on
    from an old copy with --accept-loss. In the control it stays full.
Cause: crates/store/src/balance/merge.rs, `drop_outlived`, spares the slices that the group holds now, since clients may be writing to them.
Siblings: bug_accept_loss_brings_back_keys_of_a_directory_that_is_used_again.py
"""

import time

from finding import CONTROL, conclude
from rig import stores

with stores.store("---+---") as processes:
    home, ring = processes.rings
    deleted = [f"data/{number % 6}/sub/{number}" for number in range(80)]
    for key in deleted:
        home[0].save(key, b"old")
    copy = stores.move_keys_off(ring)
    stores.need(stores.soon(lambda: all(home[0].s3("DELETE", key)[0] == 204 for key in deleted), 20), "a key is not deleted")
    stores.need(stores.soon(lambda: processes.count("directories", 0) == 0, 90), "the directories stay in the map")
    stores.restart_each([] if CONTROL else ring[-1:])
    time.sleep(1)
    for number in range(6):
        home[0].save(f"data/{number}/sub/new", b"new")
    stores.go_back(ring, copy)
    stores.until_merged(ring, home)
    back = [key for key in deleted if home[0].get(key)[0] == 200]
conclude(bool(back), f"{len(back)} of {len(deleted)} deleted keys are back")
