"""A node on a restored copy writes into the running original, and makes it lose acknowledged writes, if a node has been replaced since the backup.

Kind: loss
Promise: W23, B1, P1, W1
Takes: operator's slip
Shows: always
Trigger: a backup is restored into another store for a rehearsal. One of the original's machines is then switched off and replaced by a new one.
    A node is started on the copy with the original's peer secret, and is sent test lines. The original's new node is then sent 5 points.
    In the control the machine stays on, and the new node is only added.
Expected: "A node on a restored copy never serves in, or ousts a member of, the running original." It exits, or keeps to its own bucket.
Got: the test lines overwrite the original's value and add rows to it. Of the 5 points that the original's new node then acknowledges
    with 204, 4 are never saved.
Cause: crates/cluster/src/admission.rs:45. One of the five newest members does not answer, and the copy's heartbeat stands still, so after 6 s the node
    takes all members for dead, though four have answered it. With all of them suspected, crates/log/src/handle.rs:102 asks nobody whether the bucket
    is a copy. The node joins its own bucket under an incarnation that the original has given to its new node, and sends its batches to the
    original's writer. That one saves them, and then gives their verdicts to the real node's batches of the same IDs (crates/stream/src/writer/append.rs:104).
Siblings: if the copy has sent many batches, every write through the real node fails instead, for over a minute.
    Its scans and commits go to the original's members too, until an entry of the original reaches it and it exits.
"""

import os
import subprocess
import threading
import time

from finding import CONTROL, conclude
from history.rig import PORT, Process, Rig, between, wait_for
from traffic import members

POINTS, SENDERS = 5, 4

rig = Rig(7)
copy, added = rig.nodes.pop(), rig.nodes.pop()
second_store = Process(rig, "second-store", PORT + 810, PORT + 810, ["store"])
rig.processes.append(second_store)
at = copy.argv.index("--store") + 1
original_url, copy.argv[at] = copy.argv[at], f"http://127.0.0.1:{second_store.port}"


def command(*words: object) -> None:
    subprocess.run([os.environ["WINDLASS_BINARY"], *map(str, words)], env=os.environ | rig.env, check=True)


def rehearse(sender: int, until: float) -> None:
    """Sends two lines until they may have been saved."""
    status = 0
    while status not in (204, 504) and time.monotonic() < until and copy.alive():
        status = copy.write("plant", f"t,s=real v=-1i 1\nt,s=test v=-1i {sender}", 3)
        time.sleep(0.01)
    statuses.append(status)


with rig:
    first = rig.nodes[0]
    first.save("plant", "t,s=real v=1i 1")
    second_store.start()
    wait_for("the second store", second_store.ready)
    command("backup", rig.folder / "backup", "--store", original_url)
    command("restore", rig.folder / "backup", "--store", copy.argv[at])

    if not CONTROL:
        gone = next(it for it in reversed(rig.nodes) if it not in (rig.coordinator(), *rig.writers(), *rig.owners("plant")))
        rig.cut(between([gone], rig.processes))
        gone.stop()
        wait_for("the eviction", lambda: gone not in members(rig, first))
    added.start()
    wait_for("the new node", added.ready)

    copy.start()
    statuses: list[int] = []
    senders = [threading.Thread(target=rehearse, args=(sender, time.monotonic() + 12)) for sender in range(SENDERS)]
    for sender in senders:
        sender.start()
    for sender in senders:
        sender.join()
    print(statuses, copy.log.read_text())
    assert "starting" in copy.log.read_text()
    copy.stop()

    saved = sum(added.write("plant", f"t,s=later v=2i {point}") == 204 for point in range(POINTS))
    rows = first.rows("plant", "SELECT s, v FROM t")
    foreign, lost = sum(row["v"] == -1 for row in rows), saved - sum(row["s"] == "later" for row in rows)
conclude(
    bool(foreign or lost > 0 or saved < POINTS),
    f"the original holds {foreign} values that were sent to the copy, and lacks {lost} of {saved} points that it acknowledged",
)
