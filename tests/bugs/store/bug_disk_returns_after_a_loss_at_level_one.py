"""At store level 1, a disk that was given up with --accept-loss comes back by itself, and is robbed of what only it held.

Kind: loss
Promise: S6, docs/operate/store.md (a replaced disk comes back only "if the root group has accepted no loss since ... Otherwise it exits")
Takes: an accepted loss, and a volume that turns up again
Shows: always. Release 0.5.0 holds
Trigger: A store that 0.3.0 founded is upgraded, and not raised. 20 objects are put while process 2 is down. Processes 0 and 1 come back on empty folders
    with --accept-loss. Later process 0 starts on its first disk, with no flag and its rosters in place. The control founds the store at level 2.
Expected: It exits. The objects can then be read from a store that is started on that disk alone, at new addresses.
Got: It joins and is filled anew, so the last copy of the 20 objects is gone.
Cause: crates/store/src/peer/returning.rs, `hear`, looks for the loss in the roster's seating, which a store at level 1 does not have.
Siblings: At level 2, a loss that any group but the root has accepted. The groups' own ballots show the era in both cases.
"""

import signal

from finding import CONTROL, conclude
from rig import need, soon, start_all, store, tally, unreadable, until_ready
from stored import unpack

with store() as processes:
    if not CONTROL:
        unpack("0.3.0-empty-store", processes.folder)
    start_all(ring := processes.add("---"))
    for process in ring:
        process.stop(signal.SIGTERM)
        process.start()
        until_ready(ring)
    first, second, third = ring
    third.stop()
    objects = {f"catalog/old-{n}": b"old body %03d" % n for n in range(20)}
    for key, body in objects.items():
        first.save(key, body)
    for process in (first, second):
        process.stop(signal.SIGTERM)
    disk = first.dir.rename(processes.folder / "volume")
    second.wipe()
    for process in ring:
        process.start(*["--accept-loss"] * (process is not third))
    until_ready(ring)
    first.save("catalog/new", b"new")
    for process in (first, second):
        process.stop(signal.SIGTERM)
        process.start()
        until_ready(ring)

    first.stop(signal.SIGTERM)
    first.wipe()
    disk.rename(first.dir)
    first.start()
    need(soon(lambda: first.ready() or not first.alive(), 30), "the disk was neither taken nor refused")
    has_joined = first.alive()
    for process in ring:
        process.stop(signal.SIGTERM)

    processes.rings.clear()
    salvage = processes.add("---")
    first.dir.rename(salvage[0].dir)
    start_all(salvage, "--accept-loss")
    bad = unreadable(salvage[0], objects)
conclude(bool(bad), f"the disk {'joined' if has_joined else 'was refused'}; of the {len(objects)} objects that only it held, {tally(bad)}")
