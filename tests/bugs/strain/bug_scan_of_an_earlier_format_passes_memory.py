"""A query of millions of series that an earlier release stored, and the merge that rewrites them, each take a small node past its memory.

Kind: outage
Promise: L5, "A node stays within `--memory`". This is part of R56
Takes: plain use
Shows: 3 runs of 3
Trigger: The previous release, at level 67, stores a reading from each of 4 million meters. A node of 320 MiB sums them, and then compacts them. The control has 30,000.
Cause: Only indexes of the third format can be read in bands, and nothing bounded the others. A merge sorted them anew in 128 MiB on any node.
Siblings: The first step of a rollup over such segments.
"""

import os

from cluster import lower_to_67, previous, product
from finding import CONTROL, conclude
from generate import ONE_NODE, START, load, watched
from rig import SMALLEST_MIB, Lone, is_past_smallest, need

METERS, LINES = 30_000 if CONTROL else 4_000_000, 10_000
new, os.environ["WINDLASS_BINARY"] = product(), str(previous())

with watched(*ONE_NODE, serve="--memory 2GiB") as (cluster, watchdog):
    lower_to_67(cluster.folder)
    node = Lone(cluster, watchdog)
    lines = (f"meter,id=m{number} kwh={number}i {START}" for number in range(METERS))
    load(cluster, "plant", ("\n".join(next(lines) for _ in range(LINES)).encode() for _ in range(METERS // LINES)), writers=1)
    node.flush()
    argv = node.node.entry["argv"]
    argv[0], argv[argv.index("--memory") + 1] = str(new), f"{SMALLEST_MIB}MiB"
    node.restart()
    status, text = node.sql("SELECT sum(kwh) FROM meter", seconds=150)
    if is_past_smallest(node):
        conclude(True, f"the query got {status}, and the node's {watchdog}")
    need(str(sum(range(METERS))) in text if status == 200 else not CONTROL and status == 400 and "more series" in text, f"the query got {status} {text}")
    need(":7}" in node.sql("SELECT kwh FROM meter WHERE id = 'm7'")[1], "one meter could not be read")
    node.restart()
    cluster.command("upgrade", "finalize")
    node.save(f"meter,id=m1 kwh=1i {START}")
    node.flush()
    need(node.call("POST", "/api/node/compact", b"{}", 300)[0] == 200, "the compaction failed")
    conclude(is_past_smallest(node), f"the query got {status}; after the compaction the peak was {watchdog.peak_mib()} MiB")
