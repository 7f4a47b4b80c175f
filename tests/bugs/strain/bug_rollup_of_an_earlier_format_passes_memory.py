"""A new rollup of millions of series that an earlier release stored takes a small node past its memory.

Kind: outage
Promise: L5, "A node stays within `--memory`". This is part of R56
Takes: plain use
Shows: every run
Trigger: The previous release, at level 67, stores a reading from each of 4 million meters. A node of 320 MiB then gets a rollup of them. The control has 30,000.
Cause: Indexes of the formats before 0.8.0 cannot be read in bands. A query of them is refused, but a rollup's step has nobody to refuse
    (`fitting` in crates/segment/src/scan/plan/open.rs).
Siblings: A lookup of a thousand of those meters by `IN` is not refused either, and took that node to 389 MiB.
"""

import os
import time

from cluster import lower_to_67, previous, product
from finding import CONTROL, conclude
from generate import ONE_NODE, START, load, watched
from rig import SMALLEST_MIB, Lone, need

METERS, LINES = 30_000 if CONTROL else 4_000_000, 10_000
new, os.environ["WINDLASS_BINARY"] = product(), str(previous())


def is_rolled_up() -> bool:
    return '"ten"' in node.sql("SELECT DISTINCT rollup FROM system.segments")[1]


with watched(*ONE_NODE, serve="--memory 2GiB") as (cluster, watchdog):
    lower_to_67(cluster.folder)
    node = Lone(cluster, watchdog)
    lines = (f"meter,id=m{number} kwh={number}i {START}" for number in range(METERS))
    load(cluster, "plant", ("\n".join(next(lines) for _ in range(LINES)).encode() for _ in range(METERS // LINES)), writers=1)
    node.flush()
    argv = node.node.entry["argv"]
    argv[0], argv[argv.index("--memory") + 1] = str(new), f"{SMALLEST_MIB}MiB"
    node.restart()
    cluster.command("rollup", "create", "--db", "plant", "ten", "--every", "10min").check_returncode()
    deadline = time.monotonic() + 240
    while watchdog.peak_mib() <= SMALLEST_MIB and not is_rolled_up():
        need(time.monotonic() < deadline, "nothing was rolled up")
        time.sleep(0.5)
    conclude(watchdog.peak_mib() > SMALLEST_MIB, f"the node's {watchdog}")
