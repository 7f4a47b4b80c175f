"""A disk that was given up with --accept-loss of 0.5.0 comes back by itself after the upgrade, and undoes every put and delete since.

Kind: loss
Promise: S1, S3, S6, docs/operate/store.md (a replaced disk comes back only "if the root group has accepted no loss since ... Otherwise it exits")
Takes: a loss that 0.5.0 accepted, and a volume that turns up again
Shows: always. Release 0.5.0 holds, since the disk exits there
Trigger: On 0.5.0, process 2's disk is copied, and restarts then raise the terms. The store goes on from that copy and two empty folders, with --accept-loss,
    and is upgraded. 40 objects are put, and one is deleted. Then process 0 starts on its first disk, with no flag and its rosters in place.
    The control starts it on the disk that it has.
Expected: The old disk exits, or is filled anew.
Got: All three are ready. The 40 objects get 404 through each of them, and the deleted one is back.
Cause: crates/store/src/peer/returning.rs, `hear`, takes an equal era to mean that no loss was accepted, but 0.5.0 begins no era. The old disk's log ends in a later
    term than the others', so it wins the election and replaces their state. Nothing checks that the neighbours' history continues its own.
Siblings: See bug_disk_returns_after_a_loss_at_level_one.py.
"""

import signal

from finding import CONTROL, conclude
from rig import need, soon, start_all, store, tally, unreadable
from stored import unpack

with store() as processes:
    unpack("0.5.0-store-gave-up-a-disk", processes.folder)
    start_all(ring := processes.add("---"))
    (first, second, _), disk = ring, processes.folder / "volume"
    objects = {f"catalog/new-{n}": b"new body %03d" % n for n in range(40)}
    for key, body in objects.items():
        first.save(key, body)
    need(soon(lambda: first.s3("DELETE", "catalog/deleted")[0] == 204, 20), "the key is not deleted")
    first.stop(signal.SIGTERM)
    if not CONTROL:
        first.wipe()
        disk.rename(first.dir)
    first.start()
    need(soon(lambda: first.ready() or not first.alive(), 30), "the disk was neither taken nor refused")
    bad, status, has_joined = unreadable(second, objects), second.get("catalog/deleted")[0], first.alive()
conclude(
    bool(bad) or status == 200,
    f"the disk {'joined' if has_joined else 'was refused'}; of {len(objects)} objects {tally(bad)}, and the deleted one gets {status}",
)
