"""`stores trust` is taken for a disk that an earlier run had found to be old, and acknowledged puts are lost.

Kind: loss
Promise: "It is refused for a disk that is visibly empty, damaged or old" (docs/operate/store.md).
Takes: a rare combination: one old disk, one peer that dies, and the operator's word.
Shows: always
Trigger: Process 1 is cut off while 0 and 2 acknowledge a put. Process 0 comes back on an older copy of its disk, and hears both others. Process 2, whose own
    calls are dropped, dies. Process 0 is restarted, and trusted. In the control it keeps its own disk, and must then serve.
Cause: crates/store/src/group/resuming.rs:57. The floor that the first run found was in its memory alone.
Siblings: bug_memo_vouches_for_old_disk_that_has_not_caught_up.py
"""

import signal
import time

from finding import CONTROL, conclude
from rig import stores

with stores.store("---") as processes:
    old, behind, holder = processes.all
    old.save("catalog/before", b"before")
    time.sleep(1)
    copy = old.copy_disk(processes.folder / "copy")
    processes.cut(behind, old)
    processes.cut(behind, holder)
    for number in range(20):
        # The first few wait in a socket, and reach process 1 later.
        holder.save(f"catalog/{number}", b"early")
    holder.save("catalog/key", b"value")
    time.sleep(2)
    old.stop()
    if not CONTROL:
        old.wipe()
        copy.rename(old.dir)
    stores.nft(f"flush chain ip cuts out; add rule ip cuts out meta skgid {stores.FIRST_GID + holder.number} ip daddr {{ {old.ip}, {behind.ip} }} drop")
    time.sleep(2)
    old.start()
    time.sleep(4)
    holder.stop()
    old.stop(signal.SIGTERM)
    processes.heal()

    old.start()
    stores.need(stores.soon(lambda: old.ready() or old.why() == f"waiting for {holder.address}", 30), "process 0 does not start")
    order = old.command("trust", "0")
    is_taken = bool(order and order.returncode == 0)
    stores.need(stores.soon(lambda: old.get("catalog/key")[0] in (200, 404), 8) or not CONTROL, "its own disk does not serve")
    holder.start()
    stores.until_ready(processes.all)
    bad = stores.unreadable(holder, {"catalog/key": b"value"})
conclude(bool(bad) or is_taken != CONTROL, f"the word {'is' if is_taken else 'is not'} taken; of one acknowledged put, {stores.tally(bad)}")
