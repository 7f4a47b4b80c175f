"""A roll compares no answers in a database with very many tables, and says that it has found no rows.

Kind: wrong
Promise: U11 and U29; a roll sends "test queries … about recent rows of up to eight of your tables" (docs/operate/upgrading.md), and a database may have 1,000,000
    (docs/reference/limits.md). 0.8.0 finds them
Takes: plain use: so many tables that their names cannot be fetched in 3 s
Shows: 3 of 3
Trigger: A database has 100,000 tables with rows, and the command reaches the cluster over a link of 1 MB/s. The control gives the same command with the previous release.
Cause: `about` (src/upgrade/questions.rs:119) asks for all names, where 0.8.0 had `LIMIT 1000`. A reply that takes over 3 s counts as an empty list.
Siblings: With no link between, 900,000 short names took 2.4 s.
"""

import time

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, upgrade, within

with up("--nodes", "2", "--store-nodes", "1", grace="200ms") as cluster:
    for first in range(0, 100_000, 5000):
        lines = "\n".join(f"substation_north_feeder_meter_{number:07} kw=1.5" for number in range(first, first + 5000))
        need(within(60, lambda lines=lines: cluster.write("node1", "grid", lines) == 204), "the rows were not saved")

    def narrow(body: bytes) -> bytes:
        time.sleep(len(body) / 1e6)
        return body

    for name in cluster.names:
        flags = cluster.faulty(name, narrow)
        cluster.restart(name, NEW, *flags)
    driver = OLD if CONTROL else NEW
    roll = upgrade.Roll([driver, "upgrade", "roll", "--url", flags[1], "--token", cluster.token, "--window", "1s", "--exec", "false"], cluster.folder)
    cluster.children.append(roll.child)
    roll.wait()
    need("the command for node" in roll.said, "the roll did not reach its canary")
    has_none = "no rows were found" in roll.said
    conclude(has_none, f"among 100,000 tables with rows, the roll found {'none' if has_none else 'some'} to ask about")
