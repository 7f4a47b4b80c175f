"""Six clients that make tables with long names, each in its own database, soon get only 503, and can take a node of 320 MiB past its memory.

Kind: outage
Promise: L5, "A node stays within `--memory`"; "the coordinator takes no more than nodes with its own `--memory` can hold" (docs/reference/limits.md)
Takes: a rare combination
Shows: the stall in every run, and 0.8.0 has it too. The peak varies, from 250 to 565 MiB
Trigger: Each client sends bodies of 1,000 new tables with names of 1,000 bytes, one at a time. All stall at about 3 MB of names in each database,
    which is an eighth of the limit. In the control, one client fills the databases in turn.
Cause: The six lists of tables no longer fit the cache of schemas together, so each name of a body loads a copy of its whole list.
Siblings: bug_smallest_node_takes_more_names_than_it_holds.py, which has one database.
"""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import is_past_smallest, smallest


def fill(number: int) -> Counter[int]:
    noise, statuses = random.Random(number), Counter()
    while statuses.total() < 10 and time.monotonic() < deadline and not is_past_smallest(node):
        statuses[node.write("\n".join(f"n{noise.randbytes(500).hex()} v=1" for _ in range(1000)), f"tenant{number}")[0]] += 1
    return statuses


with smallest() as node, ThreadPoolExecutor(1 if CONTROL else 6) as pool:
    deadline = time.monotonic() + 45
    answers = sum(pool.map(fill, range(6)), Counter())
    conclude(is_past_smallest(node) or answers[503] > answers.total() / 3, f"the writes got {dict(answers)}, and the peak was {node.watchdog.peak_mib()} MiB")
