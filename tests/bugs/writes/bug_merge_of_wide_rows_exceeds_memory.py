"""A routine merge of a series with thousands of fields goes far past the node's --memory, so a container kills each owner of the shard in turn.

Kind: outage
Promise: L5, W8
Takes: plain use
Shows: always
Trigger: on a node with --memory 320MiB, one series gets 4,800 lines of 9,000 fields, in six flushes. The node then merges
    them by itself. It is then killed whenever it passes 400 MiB, as the documented container would be, and started again.
    The control writes the same lines to 16 series.
Expected: the node stays within --memory and a quarter.
Got: about 120 MiB while it takes and flushes the rows. With no limit the merge took 647 MiB (at --memory 512MiB). Under the limit it is killed some seconds after each start,
    since the merge is never committed and every owner begins it again. The need is about 50 kB for each column of the series, whatever --memory is.
Cause: crates/segment/src/format/writer.rs:78 gives a chunk a weight of its rows and strings only, not of its columns, though a memtable's
    block counts them. So timeline.rs:55 puts 4,096 rows in a stretch however wide they are, and rewrite.rs:97 decodes all their columns at
    once, at 12 bytes a point. shard/src/compact.rs:127 reserves only the inputs' stored bytes.
Siblings: bug_merge_of_one_large_row_exceeds_memory.py. A scan of many columns decodes the same stretches (crates/segment/src/scan/walk.rs).
"""

import time

from cluster import Cluster
from finding import CONTROL, conclude
from generate import Watchdog, load
from rig import allowed, expect_rows, flush, let_merges_end, lone_node

MEMORY_MIB, FIELDS, FLUSHES, BODIES, LINES = 320, 9000, 6, 16, 50


def deaths_under_a_limit(cluster: Cluster, watchdog: Watchdog) -> int:
    """Starts the node again after each of up to three deaths."""
    node, deaths = cluster.nodes[0], 0
    while deaths < 3:
        deadline = time.monotonic() + 12
        while node.alive() and time.monotonic() < deadline:
            time.sleep(0.1)
        if node.alive():
            break
        if node.pid not in watchdog.killed:
            raise RuntimeError("the node died by itself")
        deaths += 1
        node.start()
    return deaths


with lone_node(MEMORY_MIB) as (cluster, watchdog):
    fields, before = ",".join(f"c{n}=1i" for n in range(FIELDS)), 0
    watchdog.cap_mib = allowed(MEMORY_MIB)
    for turn in range(FLUSHES):
        bodies = (
            "\n".join(f"plc,id=d{body * CONTROL} {fields} {(turn * BODIES + body) * LINES + line}" for line in range(LINES)).encode() for body in range(BODIES)
        )
        try:
            load(cluster, "plant", bodies, writers=1)
        except SystemExit:
            if watchdog.killed and turn > 2:
                break  # Early flushes have brought the merge forward.
            raise
        before = watchdog.peak_mib() if turn < 3 else before
        flush(cluster)
    deaths = deaths_under_a_limit(cluster, watchdog)
    if deaths == 0:
        let_merges_end(cluster)
        expect_rows(cluster, "plant", "plc", FLUSHES * BODIES * LINES)
    conclude(
        bool(watchdog.killed),
        f"{before} MiB before the merge, of --memory {MEMORY_MIB}MiB; passed {allowed(MEMORY_MIB)} MiB and was killed {deaths} times in a row",
    )
