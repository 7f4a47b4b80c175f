"""A lowering destroys rows that `undelete` was promised to bring back, and says nothing of it.

Kind: loss
Promise: docs/operate/going-back.md, "Nothing is dropped for you. The command refuses, changes nothing, and names each of these with its step"; the answer of
    `delete`, "until ..., `windlass undelete` undoes that"
Takes: no fault
Shows: always
Trigger: Rows are deleted by mistake. The level is lowered and raised again, well within the undo window. The control does not lower it.
Expected: The rows can still be brought back. A drop that can be undone outlasts a lowering.
Cause: `Janitor::clear` in crates/shard/src/past/janitor.rs forgets the past as soon as a lowering begins, and `Catalog::obstacles` has no arm for it.
Siblings: `lower --abandon` a second later does not save it either, and the restore to an earlier time goes with it.
"""

from cluster import previous_version, up
from finding import CONTROL, conclude
from network import read, save
from rig import need

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    (node,) = cluster.nodes
    save(cluster, node, "plant", "turbine,farm=north v=1i 1")
    deleted = cluster.command("delete", "--db", "plant", "turbine", "--tag", "farm=north")
    need("undoes that" in deleted.stdout, f"a delete that can be undone: {deleted}")
    if not CONTROL:
        lowered = cluster.command("upgrade", "lower", "--to", previous_version())
        need(lowered.returncode == 0, f"the lowering: {lowered}")
        cluster.command("upgrade", "finalize").check_returncode()
    undeleted = cluster.command("undelete", "--db", "plant", "turbine")
    rows = read(cluster, node, "plant", "SELECT v FROM turbine")

conclude(rows != [{"v": 1}], f"rows: {rows}; undelete said: {(undeleted.stdout + undeleted.stderr).strip()}")
