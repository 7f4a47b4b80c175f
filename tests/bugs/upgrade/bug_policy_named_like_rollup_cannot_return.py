"""After an upgrade, a policy whose rollup is named like another policy cannot be undropped, and `restore --db` of its database fails.

Kind: outage
Promise: E4, B7
Takes: operator's slip
Shows: always
Trigger: On 0.5.0, `plant/week` gets the rollup `hourly` beside the database `plant/hourly`.
    After the upgrade, `plant` is restored as `copy` from a backup, and `plant/week` is dropped and undropped.
    In the control the rollup has another name.
Expected: Both succeed, as they do on the earlier release.
Got: "copy is incomplete … the retention policy 'hourly' already exists", on every try. The undrop gets 409, "a policy 'plant/hourly' with the name
    of its rollup already exists", under any name in that family.
Cause: crates/catalog/src/draft/rollups.rs and draft/family.rs (`clashes`) apply the new rule on names to pairs that existed before it, and
    src/backup/one_database.rs stops at a rollup that it cannot create.
"""

from finding import CONTROL, conclude
from network import call
from rig import need
from stored import starts, stored

DB = "plain" if CONTROL else "plant"

with stored("0.5.0-rollup-named-like-policy") as (cluster, _):
    (node,) = cluster.nodes
    need(starts(node), "the node does not start")
    restored = cluster.command("restore", "backup", "--db", DB, "--as", "copy").returncode
    need(call(cluster, node, "DELETE", f"/api/v3/configure/database?db={DB}/week")[0] == 200, "no drop")
    status, body = call(cluster, node, "POST", "/api/v3/configure/undrop", {"db": f"{DB}/week"})

conclude(restored or status != 200, f"the restore exited with {restored}, and the undrop got {status} {body}")
