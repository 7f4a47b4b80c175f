"""A few consumers of the feed that do not read a very large row keep all others at that node from it.

Kind: outage
Promise: "a slow one holds up no write and no other consumer" (docs/use/feed.md)
Takes: a rare combination
Shows: every run, since the fix of bug_slow_consumers_of_a_large_row_pass_memory.py. In 0.8.0 they took the node past its memory instead
Trigger: One line of 7 MB is written. Six consumers ask a node of 320 MiB for it and read nothing. Another then asks for 20 s. In the control the six
    have closed their connections.
Cause: An answer keeps its room for a large row until it is sent, or for 15 minutes, and there is room for three (`Room` in crates/feed/src/page.rs).
Siblings: The same over Flight.
"""

import random
import time

from finding import CONTROL, conclude
from rig import begin_get, feed_path, new_cursor, smallest

noise = random.Random(1)


def line(length: int) -> str:
    return "logs " + ",".join(f's{number}="{noise.randbytes(length // 2).hex()}"' for number in range(7))


with smallest() as node:
    node.save(line(2))
    cursor = new_cursor(node)
    node.save(line(1_000_000))
    stalled = []
    for _ in range(6):
        stalled.append(begin_get(node, feed_path(cursor=cursor)))
        stalled[-1].recv(1)
    for link in stalled if CONTROL else []:
        link.close()
    deadline = time.monotonic() + 20
    while (status := node.call("GET", feed_path(cursor=cursor))[0]) == 503 and time.monotonic() < deadline:
        pass
conclude(status != 200, f"the last consumer got {status}")
