"""A steady load of rows with 60 KB of text each takes a node of 320 MiB past its memory.

Kind: outage
Promise: L5, "A node stays within `--memory`"
Takes: plain use
Shows: every run
Trigger: Four senders write bodies of 100 lines, each with a tag value of 60 KB that does not compress. The control's values have 60 bytes.
Cause: By reading: a merge holds whole segments, whose size is the same on any node, and is charged at most the working memory (`Turns` in
    crates/shard/src/compact.rs). The shares for requests and unflushed rows are full at the same time.
Siblings: A string field of that size does the same.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import SMALLEST_MIB, smallest

SENDERS, BODIES, LINES, BYTES = 4, 40, 100, 60 if CONTROL else 60_000


def send(number: int) -> None:
    noise = random.Random(number)
    for _ in range(BODIES):
        if node.watchdog.peak_mib() <= SMALLEST_MIB:
            node.save("\n".join(f"m,id={noise.randbytes(BYTES // 2).hex()} v=1" for _ in range(LINES)))


with smallest() as node, ThreadPoolExecutor(SENDERS) as pool:
    list(pool.map(send, range(SENDERS)))
    conclude(node.watchdog.peak_mib() > SMALLEST_MIB, f"the node's {node.watchdog}")
