"""During a roll, `database drop plant` through a node of the earlier release also takes every `plant/…` without a word, and its `undrop` leaves them dropped.

Kind: loss
Promise: E2, E4, E5, B7
Takes: operator's slip
Shows: always
Trigger: The coordinator runs the new release and another node 0.6.0. `plant` and `plant/week` have rows. Through that node,
    `plant` is dropped, and the drop is undone. In the control the coordinator runs the earlier release too.
Expected: `plant/week` has its rows. That release's drop does not touch it, and its undrop restores all that the drop took.
Got: Both get 200 and name no policy, and `plant/week` is not found. Its rows are destroyed a day later, and at once if the drop had `--now`.
Cause: crates/catalog/src/draft/mod.rs gives `DropDatabaseAndGrants` and `Hide`, which earlier releases send for one database, the meaning of the whole
    family (draft/family.rs:39 and :48). `Unhide` still means one database (draft/family.rs:72), and only a new sender lists the policies.
Siblings: The same loss after a drop through a new node and a rollback.
"""

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, within

with up(OLD, nodes=2) as rig:
    need(rig.run("upgrade", "hold", binary=OLD).returncode == 0, "no hold")
    for db in ("plant", "plant/week"):
        need(rig.write("node2", db, "turbine,id=a kw=1\nturbine,id=b kw=2") == 204, "the rows were not saved")
    rig.restart("node1", OLD if CONTROL else NEW)
    rig.restart("node2", OLD)
    need(within(20, lambda: rig.view()["coordinator"] == "node1"), "node1 does not coordinate")
    said = [
        rig.ask("node2", "/api/v3/configure/database?db=plant", "DELETE"),
        rig.ask("node2", "/api/v3/configure/undrop", "POST", b'{"db": "plant"}'),
    ]
    need(all(status == 200 for status, _ in said), f"the drop and undrop got {said}")
    answer = rig.query("node2", "plant/week", "SELECT count(kw) AS n FROM turbine")

conclude(answer != (200, [{"n": 2}]), f"the answers were {said}, and plant/week then gave {answer}")
