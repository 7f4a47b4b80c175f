"""A full store that has gone on taking small puts never frees the small objects that are then deleted, and stays full.

Kind: outage
Promise: S9, S11, docs/operate/store.md (smaller pieces "come back when the live part is copied out of the file")
Takes: a full store
Shows: always. Release 0.5.0 holds
Trigger: with --min-free 64MiB, objects of 100 KiB are put until 507, and then more under a vital prefix until those get 507 too. Two of every three are
    deleted. The control makes no vital puts.
Expected: the space comes back, and puts are taken again.
Got: 507 for good, with 115 MiB deleted and 6.5 MiB free.
Cause: crates/store/src/peer/health.rs, `has_room_for_small_puts`, lets small puts go down to an eighth of --min-free. But `sparse` in group/space.rs
    copies a file only if all that is live in it fits into half of the free space.
Siblings: by the code, the default --min-free leaves room for files of which under 46% is live. With 16MiB the former limit left too little as well.
"""

import os
import shutil
import time

from finding import CONTROL, conclude
from rig import need, small_disk, soon, start_all, store, with_own_mounts

BODY = os.urandom(100 << 10)

with_own_mounts()
with store() as processes:
    for process in processes.add("---", ("--min-free", "64MiB")):
        small_disk(process, 194)
    start_all(processes.all)
    first = processes[0]

    def fill(prefix: str) -> list[str]:
        keys: list[str] = []
        while soon(lambda: first.put(f"{prefix}{len(keys)}", BODY) == 200, 2):
            keys.append(f"{prefix}{len(keys)}")
        return keys

    def free() -> list[int]:
        return [shutil.disk_usage(it.dir).free >> 20 for it in processes.all]

    keys = fill("data/a/")
    need(len(keys) > 500, f"only {len(keys)} puts were taken")
    keys += [] if CONTROL else fill("catalog/log/")
    before, deleted = free(), [key for at, key in enumerate(keys) if at % 3]
    for key in deleted:
        need(soon(lambda key=key: first.s3("DELETE", key)[0] == 204, 20), "a delete")
    is_taken = soon(lambda: time.sleep(0.5) or first.put("data/a/next", BODY * 10) == 200, 90)
    after = free()
conclude(not is_taken, f"{len(deleted) * len(BODY) >> 20} MiB were deleted; free MiB went from {before} to {after}, and a put is taken: {is_taken}")
