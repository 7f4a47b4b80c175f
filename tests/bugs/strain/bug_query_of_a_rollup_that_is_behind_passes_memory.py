"""A query of a rollup that is behind holds the keys of all its series, and so does the step that catches up.

Kind: outage
Promise: L5, "A node stays within `--memory`"; "a rollup equals them at every moment" (docs/use/rollups.md)
Takes: plain use
Shows: 3 runs of 3
Trigger: A node of 320 MiB has 80,000 series with keys of 5 KB. A rollup is created, and queried until its segments answer. The control's keys are short.
Cause: One map held the stale buckets of all series, and each of eight searches decoded the indexes of its set whole.
Siblings: bug_rollup_passes_memory_at_every_start.py, which checks no figures.
"""

import json
import re
import time

from finding import CONTROL, conclude
from generate import START, http, load
from rig import is_past_smallest, need, smallest

SERIES, LINES = 80_000, 500
TEXT = "x" * (5 if CONTROL else 5000)
FIGURES = [{"n": SERIES, "total": sum(range(SERIES))}]


def was_read_from_segments() -> bool:
    return bool(re.search(rb"^windlass_rollup_scans_total [1-9]", http(node.node.url + "/metrics", node.cluster.token)[1], re.MULTILINE))


with smallest() as node:
    lines = (f"meter,id={number}{TEXT} kwh={number}i {START}" for number in range(SERIES))
    load(node.cluster, "plant", ("\n".join(next(lines) for _ in range(LINES)).encode() for _ in range(SERIES // LINES)), writers=1)
    node.flush()
    node.restart()
    node.cluster.command("rollup", "create", "--db", "plant", "ten", "--every", "10min").check_returncode()
    while not is_past_smallest(node) and not was_read_from_segments():
        status, text = node.sql("SELECT count(*) AS n, sum(kwh) AS total FROM ten.meter", seconds=120)
        need(is_past_smallest(node) or (status == 200 and json.loads(text) == FIGURES), f"the rollup gave {status} {text}")
        time.sleep(1)
    conclude(is_past_smallest(node), f"until the rollup had caught up, the node's {node.watchdog}")
