"""A roll passes over `db` and an old `db/autogen` that hold one point twice, so InfluxQL goes on showing the earlier value.

Kind: loss
Promise: P6, a later write wins
Takes: a database that release 0.3.0 made under that name, and writes of one point under both names
Shows: always
Trigger: Under the previous release, a point is written to `plant` and then to `plant/autogen`. The cluster is rolled. If that is refused, the operator does as it
    says, and rolls again. In the control the two have no time in common.
Cause: The two databases share no order of writes, and nothing asked the operator.
Siblings: bug_old_autogen_counts_twice.py
"""

import json
import os

from cluster import product, wait_for
from finding import CONTROL, conclude
from rig import User, need
from stored import stored

with stored("0.3.0-tenants") as (cluster, _):
    (node,), user = cluster.nodes, User(cluster)
    node.entry["argv"][0] = os.environ["WINDLASS_PREVIOUS_BINARY"]
    node.start()
    wait_for("the previous release", node.ready)
    need(not cluster.command("upgrade", "finalize").returncode, "its level")
    need(user.write_v2("plant", f"m v=10i {0 if CONTROL else 3}") == user.write_v2("plant/autogen", "m v=11i 3") == 204, "the writes")
    # The roll restarts the node as this file has it.
    file = next(cluster.folder.rglob("cluster.json"))
    file.write_text(json.dumps(json.loads(file.read_text()) | {"processes": [it.entry for it in cluster.processes]}))
    roll = ("upgrade", "roll", "--binary", product(), "--no-judge")
    if (rolled := cluster.command(*roll)).returncode:
        print(rolled.stderr)
        need(not CONTROL and "--as plant/old" in rolled.stderr, "a refusal with its reason")
        steps = [("database", "drop", "plant/autogen"), ("database", "undrop", "plant/autogen", "--as", "plant/old"), roll]
        need(not any(cluster.command(*words).returncode for words in steps), "the way out")
    answer = json.loads(user.call("GET", "/query", db="plant", q=f"SELECT v FROM {'old.' * bool(rolled.returncode)}m WHERE time = 3", epoch="ns")[1])
    rows = answer["results"][0]["series"][0]["values"]

conclude(rows != [[3, 11]], f"the roll exits with {rolled.returncode}, and InfluxQL shows {rows} where 11 was written last")
