"""With `--timeout`, a roll back waits all that time for shards that cannot come home, at each step, and not the 40 s that the manual gives.

Kind: other
Promise: "Only a roll back goes on, after 40 s" (docs/operate/upgrading.md)
Takes: one fault
Shows: 2 of 2 runs. The wait is new since 0.9.0
Trigger: Three nodes of this build run at the previous release's level. Their segment store is down and `--segment-backlog` is full, so no flush ends.
    One node crashes and returns, and its shard stays with a stand-in. The operator goes back with `roll --timeout 10m`. The control has no `--timeout`.
Expected: The first node is restarted after about 40 s.
Cause: `Driver::are_shards_home` in src/upgrade/roll/mod.rs goes on after `patience.start`, which `run` sets to the whole of `--timeout`.
Fix: Use `PATIENCE.start`, or `--timeout` if that is less. Test it: no test has a roll back with shards that are due.
Siblings: The wait begins anew at each step and at the end, so a roll back of seven steps takes eight times `--timeout`. Nothing is printed meanwhile.
    `safe_to_turn_back` waits for `patience.start` too, where crates/roll/README.md says 40 s.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "crowd"))

from cluster import PORT, previous_version, product, wait_for
from crowd_rig import Machine, fleet, need
from finding import CONTROL, conclude


def notes() -> bytes:
    """2 MB that hardly compress."""
    return b"\n".join(b't,device=d%d note="%s"' % (it, os.urandom(2000).hex().encode()) for it in range(500))


with fleet() as made:
    made.start_store(1)
    segments = Machine(made, "segments", PORT + 10, ["store", "--dir", str(made.folder / "segments"), "--listen", f"127.0.0.1:{PORT + 10}"])
    segments.start()
    made.children.append(segments.child)
    wait_for("the segment store", segments.ready)
    made.env |= {f"WINDLASS_SEGMENT_STORE_{key}": made.env[f"WINDLASS_STORE_{key}"] for key in ("ACCESS_KEY", "SECRET_KEY")}
    made.start_nodes(3, "--memory", "512MiB", "--disk-cache", "64MiB", "--segment-store", segments.url, "--segment-backlog", "1MiB")
    subprocess.run([product(), "upgrade", "lower", "--to", previous_version(), "--url", made.nodes[0].url], env=made.env, check=True, capture_output=True)
    made.nodes[0].save("plant", notes())
    [home] = made.owners("plant")
    other = next(it for it in made.nodes if it is not home)
    segments.stop(signal.SIGKILL)

    def is_flush_stuck() -> bool:
        other.save("plant", notes())
        return home.post("/api/node/flush", seconds=8)[0] == 0

    wait_for("the backlog to fill", is_flush_stuck, 120)
    home.stop(signal.SIGKILL)
    other.rows("plant", "SELECT count(*) FROM t")
    home.start()
    wait_for("a shard to be due home", lambda: home.ready() and made.status(other).get("shards_due_home", 0) > 0)
    asked, began = made.folder / "restart", time.monotonic()
    flags = ["--url", other.url, "--to", previous_version(), "--exec", f"touch {asked}", *["--timeout", "10m"] * (not CONTROL)]
    roll = made.spawn("roll", product(), "upgrade", "roll", *flags)
    while not asked.exists() and time.monotonic() < began + 90:
        need(roll.poll() is None, f"the roll ended: {(made.folder / 'roll.log').read_text()}")
        time.sleep(0.1)
    took, has_begun = time.monotonic() - began, asked.exists()
    need(made.status(other).get("shards_due_home", 0) > 0, "the shard has come home")
conclude(not has_begun, f"after {took:.0f} s the roll back had {'ordered its first' if has_begun else 'ordered no'} restart")
