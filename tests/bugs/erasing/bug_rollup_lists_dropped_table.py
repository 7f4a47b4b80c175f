"""`rollup list` names a dropped table, also once its name means a new table that the rollup does not cover.

Kind: wrong
Promise: E1, docs/use/managing-data.md (a drop "takes effect at once", and "the name is free again")
Takes: plain use
Shows: always
Trigger: a rollup covers the tables `t` and `u`. `t` is dropped, and an agent makes it again. In the control the drop is final.
Expected: the list names only `u`, and after an undrop under another name that table too.
Got: it names `t`, of which the rollup keeps nothing.
Cause: crates/server/src/routes/configure/rollups.rs, `list`, names every table that the rollup keeps for an undrop.
Siblings: none seen
"""

from finding import CONTROL, conclude
from rig import need, rig

CONFIGURE, TABLE = "/api/v3/configure/", {"db": "plant", "table": "t"}

with rig() as it:

    def listed() -> list[str]:
        return sorted(it.call("GET", CONFIGURE + "rollup", {"db": "plant"})[1][0]["tables"])

    it.write("plant", ["t v=1i", "u v=1i"])
    need(it.call("POST", CONFIGURE + "rollup", body={"db": "plant", "name": "r", "every": "1min", "tables": ["t", "u"]})[0] == 200, "the rollup")
    need(it.call("DELETE", CONFIGURE + "table", TABLE | ({"now": "true"} if CONTROL else {}))[0] == 200, "the drop")
    it.write("plant", ["t v=2i"])
    need(not it.influxql("plant", "DROP SERIES FROM u"), "DROP SERIES")
    dropped = listed()
    need(CONTROL or it.call("POST", CONFIGURE + "undrop", body=TABLE | {"as": "old"})[0] == 200, "the undrop")
    returned = listed()

conclude((dropped, returned) != (["u"], ["u"] if CONTROL else ["old", "u"]), f"it lists {dropped} after the drop, and in the end {returned}")
