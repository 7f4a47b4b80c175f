"""During a roll, dropping the default policy and undoing it leaves `autogen` the default, so queries show none of the rows and writes go elsewhere.

Kind: wrong
Promise: E4, Q21, B7
Takes: operator's slip
Shows: always
Trigger: The coordinator runs 0.6.0 and another node the new release. `raw` is the default policy of `plant`. Through that node,
    `database drop plant/raw`, and then `database undrop plant/raw`. In the control that node runs the earlier release too.
Expected: `SELECT count(kw) FROM turbine` in `plant` gives 2 again, as it does on either release alone.
Got: "brought back 1", and no rows. Later writes go to `autogen`, which has no retention.
Cause: crates/catalog/src/family.rs:53. While versions are mixed the sender ends the default by a change of its own, but only a new coordinator notes
    `Taken::DefaultOf` (draft/family.rs:55), and `undrop_family` sends nothing that restores it.
Siblings: `DROP DATABASE` through an earlier node under a new coordinator drops the policies first, which ends the default, so `undrop plant` through
    a new node no longer finds the default policy to bring back.
"""

import json
import urllib.parse

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, within

with up(OLD, nodes=2) as rig:

    def influxql(statement: str) -> dict:
        status, body = rig.ask("node2", "/query?" + urllib.parse.urlencode({"db": "plant", "q": statement}), "POST")
        need(status == 200, f"{statement} got {body!r}")
        return json.loads(body)["results"][0]

    def count() -> int:
        return sum(series["values"][0][1] for series in influxql("SELECT count(kw) FROM turbine").get("series", []))

    need(rig.run("upgrade", "hold", binary=OLD).returncode == 0, "no hold")
    need("error" not in influxql("CREATE DATABASE plant WITH DURATION 30d NAME raw"), "no database")
    need(rig.ask("node2", "/write?db=plant", "POST", b"turbine,id=a kw=1\nturbine,id=b kw=2")[0] == 204, "the rows were not saved")
    rig.restart("node2", OLD if CONTROL else NEW)
    need(within(20, lambda: rig.view()["coordinator"] == "node1"), "node1 does not coordinate")
    need(count() == 2, "the rows are not in the default policy")
    need(rig.ask("node2", "/api/v3/configure/database?db=plant/raw", "DELETE")[0] == 200, "no drop")
    need(rig.ask("node2", "/api/v3/configure/undrop", "POST", b'{"db": "plant/raw"}')[0] == 200, "no undrop")
    after, policies = count(), influxql("SHOW RETENTION POLICIES")["series"][0]["values"]

conclude(after != 2, f"{after} of 2 rows show after the undrop; the default is {[row[0] for row in policies if row[-1]]}")
