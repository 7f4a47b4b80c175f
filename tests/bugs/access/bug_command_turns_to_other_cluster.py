"""While releases are mixed, a command turns to a node's advertised address without checking whose it is, and can drop a database of another cluster.

Kind: loss
Promise: E2, W10, T6
Takes: operator's slip
Shows: always
Trigger: `database drop plant --now --url OLD_NODE`. The upgraded node advertises an address that, from the operator's machine, is another cluster with
    the same token. So it is with a loopback address behind a tunnel, beside a local copy. In the control the address is right.
Expected: The command acts on the cluster of --url, or fails.
Got: Exit 0 and "dropped the database plant; this is final". It is gone in the other cluster, and still there in the one that was named.
Cause: src/client/mod.rs:110 (`best_informed`) asks only whether the address answers /ready. It sends the operator's token there before any check,
    so with different tokens the stranger still gets it.
Siblings: src/upgrade/fleet.rs:66, by the code.
"""

import cluster as second
from finding import CONTROL, conclude
from rigs import rig_of

upgrade = rig_of("upgrade")
second.PORT = 14000

with upgrade.up(upgrade.OLD, "--soak", "1h", nodes=2) as rig, second.up("--nodes", "1", "--store-nodes", "1", "--", "--grace", "0s") as other:
    old, new = rig.names
    other.token = other.nodes[0].entry["env"]["WINDLASS_TOKEN"] = rig.token
    other.nodes[0].restart()
    upgrade.need(rig.write(old, "plant", "t v=1 1") == other.write("plant", "t v=1 1") == 204, "the writes")
    rig.restart(new, upgrade.NEW, *([] if CONTROL else ["--advertise-url", other.nodes[0].url]))
    status = rig.run("database", "drop", "plant", "--now", "--url", rig.entries[old]["url"], "--token", rig.token).returncode
    meant, bystander = rig.query(old, "plant", "SELECT v FROM t")[0], other.query("plant", "SELECT v FROM t")[0]
    upgrade.need(not CONTROL or (status, meant) == (0, 404), "the drop works where the address is right")

conclude(
    bystander != 200 or (status == 0 and meant == 200),
    f"the drop exits with {status}; a query then gets {meant} in the cluster of --url, and {bystander} in the other",
)
