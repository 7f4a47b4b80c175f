"""Writes that make tables in many databases at once, each of which has very many long names, take a node of 320 MiB past its memory.

Kind: outage
Promise: L5, "A node stays within `--memory`"
Takes: a rare combination
Shows: every run
Trigger: 24 databases have 12 MB of tables' names each, which is half the limit. After a restart, each gets five new tables at the same moment.
    In the control they get them in turn.
Cause: A write pins its database's list of tables while it looks names up, and nothing bounds the pinned lists together (`hold_directory` in
    crates/log/src/schemas.rs).
Siblings: bug_names_of_several_databases_pass_memory.py.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import SMALLEST_MIB, smallest

DATABASES, noise = [f"tenant{number}" for number in range(24)], random.Random(1)


def add_tables(database: str, count: int = 5) -> None:
    node.save("\n".join(f"n{noise.randbytes(500).hex()} v=1" for _ in range(count)), database)


with smallest() as node, ThreadPoolExecutor(1 if CONTROL else len(DATABASES)) as pool:
    for database in DATABASES:
        for _ in range(12):
            add_tables(database, 1000)
    node.flush()
    node.restart()
    list(pool.map(add_tables, DATABASES))
    conclude(node.watchdog.peak_mib() > SMALLEST_MIB, f"the node's {node.watchdog}")
