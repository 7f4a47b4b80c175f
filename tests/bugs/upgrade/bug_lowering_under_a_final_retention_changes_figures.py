"""A guard: release 0.8.1 has a rollup's figures, and restores none wrongly, after a lowering from a level that keeps more for them.

Kind: wrong
Promise: P7 and P8. `upgrade lower` undoes every newer format (docs/operate/going-back.md)
Takes: a lowering
Shows: never so far
Trigger: Large readings that hardly differ are rolled up, so that their buckets have remainders. A final retention ends within a bucket, and is settled. The level
    is lowered while lines come, and the node goes back to 0.8.1. In the control it stays on this build.
Cause: 0.8.1 would take that bucket's raw rows for whole, and knows no remainder.
Siblings: past/bug_final_retention_spares_its_last_bucket.py
"""

import math
import os
import statistics
import threading
import time

from finding import CONTROL, conclude
from rigs import rig_of

past = rig_of("past")
VALUES = [123_456_789 + n * 37 % 100 / 10_000 for n in range(40)]

with past.site("--flush-interval", "1s") as plant:
    start, is_over = int(time.time()) // 10 * 10 - 1000, threading.Event()
    plant.save("plant", "\n".join(f"meter v={value!r} {(start + n) * past.SECOND}" for n, value in enumerate(VALUES)))
    plant.must("rollup", "create", "--db", "plant", "ten", "--every", "10s")
    moment = past.quiet_moment()
    period = int(time.time()) - start - 15
    plant.must("database", "retain", "plant", f"{period}s", "--now")
    time.sleep(7)
    plant.must("database", "retain", "plant", "forever")
    time.sleep(8)
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    refused = plant.command("upgrade", "lower", "--to", "0.8.1")
    past.need("erased in part" in refused.stderr, f"a settlement, and its copy to be named: {refused.stdout}{refused.stderr}")
    plant.must("database", "drop", "copy", "--now")

    def load():
        while not is_over.wait(0.05):
            statuses.append(plant.write("plant", "load v=1"))

    statuses, writer = [], threading.Thread(target=load, daemon=True)
    writer.start()
    plant.must("upgrade", "lower", "--to", "0.8.1")
    is_over.set()
    writer.join()
    if not CONTROL:
        plant.kill(*plant.nodes)
        plant.nodes[0].entry["argv"][0] = os.environ["WINDLASS_PREVIOUS_BINARY"]
        plant.revive()
        plant.await_ready()
    plant.save("plant", f"meter v={VALUES[39]!r} {(start + 39) * past.SECOND}")
    past.flush(plant)
    [found] = past.rows(plant, "plant", "SELECT count(v) AS n, stddev(v) AS x FROM ten.meter")
    is_right = found["n"] == 40 and math.isclose(found["x"], statistics.stdev(VALUES), rel_tol=1e-4)
    restored = plant.command("restore", "--db", "plant", "--at", moment, "--as", "late")
    verified = plant.command("verify")
    figure = f"the rollup has {found}; writes got {set(statuses)}; a restore said {restored.stderr!r}, and verify {verified.stdout + verified.stderr!r}"
    conclude(not is_right or set(statuses) != {204} or not restored.returncode or verified.returncode != 0, figure)
