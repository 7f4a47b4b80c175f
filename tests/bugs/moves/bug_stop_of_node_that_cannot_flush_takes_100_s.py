"""Before an upgrade is finalized, a node that alone has lost the segment store takes 100 s to stop, and ends as a crash.

Kind: other
Promise: "On SIGTERM a node turns `/ready` off, marks itself draining and waits for the steward to move its shards" (crates/cluster/README.md)
Takes: one fault
Shows: every run. 0.9.0 takes 2 s
Trigger: Three nodes run at the previous release's level, and keep their segments in a second store. One is cut off from that store, and is written until
    its `--segment-backlog` is full. It gets SIGTERM. In the control the cut heals first.
Expected: Its shard moves, with every row, and it stops before it would have given up on that.
Cause: Below this release's level nobody follows, so a move needs its flush, which waits for the segment store (`put` in crates/shard/src/tiers.rs).
Fix: Let a node that is being emptied flush past the bound.
Siblings: bug_cordon_cannot_empty_node_that_cannot_flush.py.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "crowd"))

from cluster import PORT, previous_version, product, wait_for
from crowd_rig import Machine, fleet, need
from finding import CONTROL, conclude

LINES = 500


def notes() -> bytes:
    """2 MB that hardly compress."""
    return b"\n".join(b't,device=d%d note="%s"' % (it, os.urandom(2000).hex().encode()) for it in range(LINES))


with fleet() as made:
    made.cut()
    made.start_store(1)
    segments = Machine(made, "segments", PORT + 10, ["store", "--dir", str(made.folder / "segments"), "--listen", f"127.0.0.1:{PORT + 10}"])
    segments.start()
    made.children.append(segments.child)
    wait_for("the segment store", segments.ready)
    made.env |= {f"WINDLASS_SEGMENT_STORE_{key}": made.env[f"WINDLASS_STORE_{key}"] for key in ("ACCESS_KEY", "SECRET_KEY")}
    made.start_nodes(3, "--memory", "512MiB", "--disk-cache", "64MiB", "--segment-store", segments.url, "--segment-backlog", "1MiB")
    subprocess.run([product(), "upgrade", "lower", "--to", previous_version(), "--url", made.nodes[0].url], env=made.env, check=True, capture_output=True)
    made.nodes[0].save("plant", notes())
    [sick] = made.owners("plant")
    sound, saved = next(it for it in made.nodes if it is not sick), [LINES]
    made.cut([sick], [segments])

    def is_flush_stuck() -> bool:
        sound.save("plant", notes())
        saved.append(LINES)
        return sick.post("/api/node/flush", seconds=8)[0] == 0

    wait_for("the backlog to fill", is_flush_stuck, 120)
    if CONTROL:
        made.cut()
    began = time.monotonic()
    sick.stop()
    took, has_given_up = time.monotonic() - began, "could not be handed over" in sick.log()
    need(sound.rows("plant", "SELECT count(*) AS n FROM t") == [{"n": sum(saved)}], "worse: rows are missing")
conclude(has_given_up, f"it stopped after {took:.0f} s, and had {'not ' * has_given_up}handed its shard over")
