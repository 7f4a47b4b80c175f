"""A node of 320 MiB passes its memory when it inherits the databases that a larger coordinator has admitted.

Kind: outage
Promise: L5, "A node stays within `--memory`". This is part of R56
Takes: a rare combination
Shows: every run
Trigger: The coordinator has 2 GiB, and the only other node 320 MiB. One line is written to each of 9,900 databases, and the coordinator stops.
    The control writes as many lines to 10.
Cause: The limits on databases and names follow the coordinator's `--memory`, since the catalog does not know the other nodes' (crates/log/src/coordinator.rs).
Siblings: A node that is restarted with less memory. The survivors of a second failure.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from finding import CONTROL, conclude
from generate import watched
from rig import SMALLEST_MIB, Lone, need

DATABASES = 10 if CONTROL else 9900

with watched("--nodes", "2", "--store-nodes", "1", serve="--memory 2GiB") as (cluster, watchdog), ThreadPoolExecutor(128) as pool:
    large, small = cluster.nodes
    argv = small.entry["argv"]
    argv[argv.index("--memory") + 1] = f"{SMALLEST_MIB}MiB"
    small.restart()
    node = Lone(cluster, watchdog)
    statuses = Counter(pool.map(lambda number: node.write(f"t v=1 {number}", f"tenant{number % DATABASES}")[0], range(9900)))
    need(statuses[204] + statuses[400] > 9000, f"the writes got {statuses}")
    large.stop()
    wait_for("the small node to serve", lambda: cluster.query("tenant0", "SELECT count(*) FROM t")[0] == 200)
    time.sleep(8)
    watchdog.look()
    peak = watchdog.peaks[small.pid]
conclude(peak > SMALLEST_MIB, f"the writes got {dict(statuses)}, and the small node's peak was {peak} MiB")
