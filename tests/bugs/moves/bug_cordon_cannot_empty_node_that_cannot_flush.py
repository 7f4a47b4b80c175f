"""A node that alone has lost the segment store cannot be cordoned once it refuses writes, so they fail on beside idle nodes that could take them.

Kind: outage
Promise: Z2: "`cordon` moves all work off a zone or node, and waits until it has none" (docs/operate/cluster.md)
Takes: one fault
Shows: 2 of 2 runs. 0.9.0 moves the shard in 2 s, and writes succeed
Trigger: Three nodes keep their segments in a second store. One node is cut off from that store alone, and its database is written until its
    `--segment-backlog` and then its memory are full, and writes get 503. The operator cordons it, and waits for the two minutes of the command.
    In the control the cut heals as the cordon is given.
Expected: The shard goes to a node that has the segment store, and writes succeed again.
Cause: `Steward::prepare` in crates/cluster/src/steward/moves.rs moves a shard only if its owner has flushed it or the next owner follows it. The flush
    waits for the segment store. A follower has a quarter of the memory for rows, and an owner that refuses writes holds more, so it declines. The
    steward asks for the flush again, puts the move off, and begins anew, for good. Nothing sidelines the node, since it has the main store.
Fix: An owner that refuses a shard's writes does not serve it, so waiting protects nothing. Let it answer the request to flush with "I cannot", and
    then move the shard as in a rescue. Or let a flush that a move waits for pass `--segment-backlog`, for which the manual asks for room.
Siblings: Before the upgrade is finalized nobody follows, so a full backlog is enough: SIGTERM then takes 100 s where 0.9.0 takes 2, and ends as a crash.
    A shard that its stand-in cannot flush then does not come home, which stops a roll.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "crowd"))

from cluster import PORT, product, wait_for
from crowd_rig import Machine, fleet, need, write_path
from finding import CONTROL, conclude


def notes() -> bytes:
    """2 MB that hardly compress."""
    return b"\n".join(b't,device=d%d note="%s"' % (it, os.urandom(2000).hex().encode()) for it in range(500))


with fleet() as made:
    made.cut()
    made.start_store(1)
    segments = Machine(made, "segments", PORT + 10, ["store", "--dir", str(made.folder / "segments"), "--listen", f"127.0.0.1:{PORT + 10}"])
    segments.start()
    made.children.append(segments.child)
    wait_for("the segment store", segments.ready)
    made.env |= {f"WINDLASS_SEGMENT_STORE_{key}": made.env[f"WINDLASS_STORE_{key}"] for key in ("ACCESS_KEY", "SECRET_KEY")}
    made.start_nodes(3, "--memory", "320MiB", "--disk-cache", "64MiB", "--segment-store", segments.url, "--segment-backlog", "1MiB")
    made.nodes[0].save("plant", notes())
    [sick] = made.owners("plant")
    sound = next(it for it in made.nodes if it is not sick)
    sick.post("/api/node/flush")
    made.cut([sick], [segments])

    def write() -> tuple[int, bytes]:
        return sound.post(write_path("plant"), notes())

    wait_for("writes to be refused", lambda: all(write()[0] == 503 for _ in range(3)), 240)
    need(made.owners("plant") == [sick], "the shard has moved by itself")
    if CONTROL:
        made.cut()
    began = time.monotonic()
    cordon = subprocess.run([product(), "cordon", sick.name, "--url", sound.url], env=made.env, capture_output=True, text=True, check=False)
    took, stays = time.monotonic() - began, sick in made.owners("plant")
    if not stays:
        sound.save("plant", notes())
    status, body = write() if stays else (204, b"")
conclude(stays and status != 204, f"after {took:.0f} s the cordon said {(cordon.stdout + cordon.stderr).strip()!r}, and a write got {status} {body.decode()}")
