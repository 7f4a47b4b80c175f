"""An undrop can give a policy and a rollup the same name. Two tokens then get different answers, and `DROP RETENTION POLICY` drops the wrong one.

Kind: wrong
Promise: Q21, Q27, E4, T3
Takes: operator's slip
Shows: always
Trigger: the policy `hourly` is dropped and replaced by a rollup of that name. `windlass database undrop plant/hourly` then brings the policy back.
    The control brings it back `--as plant/old`.
Expected: 409, since the name is taken, as a new policy or rollup of that name gets.
Got: the undrop succeeds. One query of `"hourly"."m"` gives the operator the policy's 999 and a token for `plant` the rollup's 3.
    `DROP RETENTION POLICY hourly` succeeds, drops the rollup, and leaves the policy.
Cause: crates/catalog/src/draft/undo.rs:51 checks the name only against databases. `ensure_database` (draft/schema.rs:20) also checks `rollup_as_policy`.
Siblings: undropping `plant` brings back its rollups without the check of draft/rollups.rs:110 against a `plant/hourly` that was made meanwhile.
"""

from cluster import up
from finding import CONTROL, conclude
from rig import User, need, token

QUERY = 'SELECT sum(v) FROM "hourly"."m"'

with up("--nodes", "1") as cluster:
    operator = User(cluster)
    need(operator.write("plant", "m v=1 1\nm v=2 2") == operator.write("plant/hourly", "m v=999 1") == 204, "the writes")
    operator.must("DROP RETENTION POLICY hourly ON plant")
    status, text = operator.call("POST", "/api/v3/configure/rollup", {"db": "plant", "name": "hourly", "every": "1h"})
    if status == 409:
        conclude(False, "the rollup is refused while the policy can be brought back")
    need(status == 200 and operator.influxql(QUERY, db="plant") == (None, [3]), f"the rollup: {text}")
    undrop = cluster.command("database", "undrop", "plant/hourly", *(["--as", "plant/old"] if CONTROL else []))
    answers = [user.influxql(QUERY, db="plant")[1] for user in (operator, token(cluster, "tenant", "--read", "plant"))]
    operator.must("DROP RETENTION POLICY hourly ON plant")
    stays = "plant/hourly" in operator.databases()
    conclude(
        answers != [[3], [3]] or stays, f"undrop exits {undrop.returncode}; the operator and the tenant read {answers}; the policy outlives its drop: {stays}"
    )
