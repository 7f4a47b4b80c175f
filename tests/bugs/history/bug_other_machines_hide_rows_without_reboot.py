"""Nodes on several machines restart with every clock ahead, and answer 200 without live rows, although no machine was rebooted.

Kind: wrong
Promise: B1, W11, CHANGELOG.md ("Without a reboot, a node tells a stop from a wrong clock"), docs/start/guarantees.md (rows are hidden only "after a reboot")
Takes: rare faults
Shows: always, in 0.6.0 too
Trigger: each of two nodes has a boot ID of its own, as on two machines, and keeps it. Rows have 400 s left. All processes restart at once with their
    clocks 500 s ahead. In the control the nodes are on one machine.
Expected: every row, as in the control.
Got: no rows from the shards of the node whose machine did not put `cluster/time` last. The other node's shards show theirs.
Cause: crates/clock/src/sources.rs:123. Only a node with the record's own boot ID learns that the count is unbroken. The record does not pass that on,
    so the others take the jump for a stop.
Siblings: a stop of 80 s without a reboot made `clock_unconfirmed_seconds` 80 for good, when the nodes of three machines started 30 s apart.
"""

import time
import uuid

from finding import CONTROL, conclude
from rig import Rig, wait_for
from rigs import rig_of

DATABASES, ON_MACHINE = "abcd", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'

rig = Rig(2, "--grace", "0s", stores=1)
for node in [] if CONTROL else rig.nodes:
    boot = rig.folder / f"{node}.boot"
    boot.write_text(f"{uuid.uuid4()}\n")
    node.argv[:0] = ["unshare", "--mount", "sh", "-c", ON_MACHINE, str(boot)]
with rig:
    first, written = rig.nodes[0], time.monotonic()
    for db in DATABASES:
        assert first.call("POST", "/api/v3/configure/database", {"db": db, "retention_period": "600s"})[0] == 200
        first.save(db, f"t v=1i {time.time_ns() - 200 * 10**9}")
    for process in reversed(rig.processes):
        process.stop()
    rig.env |= rig_of("known").clock(500)
    for process in rig.processes:
        process.start()
    wait_for("the nodes to be ready", lambda: all(node.ready() for node in rig.nodes))
    wait_for("both nodes to own shards", lambda: len({owner for db in DATABASES for owner in rig.owners(db)}) == 2)
    counts = {db: len(first.rows(db, "SELECT v FROM t")) for db in DATABASES}
    assert time.monotonic() - written < 400, "the machine was too slow"
conclude(not all(counts.values()), f"each database has one live row, and they show {counts}")
