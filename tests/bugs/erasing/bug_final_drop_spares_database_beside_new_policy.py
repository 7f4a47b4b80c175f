"""`database drop --now` says that it is final, but spares the dropped database of that name if an agent has made one of its policies anew.

Kind: leak
Promise: E20, "`drop --now` also destroys what was dropped under that name earlier, if nothing has the name now" (docs/use/managing-data.md)
Takes: plain use
Shows: always
Trigger: `plant` is dropped. An agent goes on writing with `rp=weekly`, which makes `plant/weekly` and no `plant`. `plant` is dropped with `--now`. In the
    control the agent has stopped.
Cause: crates/server/src/routes/configure/databases.rs, `remove`. A listed policy counts as the family being there, so only that is destroyed and nothing
    is purged.
Siblings: by reading, a policy that was dropped earlier outlives the final drop of its listed database.
"""

from finding import CONTROL, conclude
from rig import need, rig

with rig() as r:
    r.write("plant", ['meter,customer=c17 name="Ada" 1'])
    need(r.call("DELETE", "/api/v3/configure/database", {"db": "plant"})[0] == 200, "the first drop")
    if not CONTROL:
        need(r.call("POST", "/write", {"db": "plant", "rp": "weekly"}, "load kw=1 1")[0] == 204, "the agent's write")
    need(all(it["iox::database"] != "plant" for it in r.call("GET", "/api/v3/configure/database")[1]), "nothing has the name")
    status, answer = r.call("DELETE", "/api/v3/configure/database", {"db": "plant", "now": "true"})
    need(status == 200 and answer["undo_until"] is None, answer)
    status, _ = r.call("POST", "/api/v3/configure/undrop", body={"db": "plant"})
    _, rows = r.try_sql("plant", "SELECT name FROM meter")
    conclude(rows == [{"name": "Ada"}], f"after the final drop an undrop gets {status}, and a query {rows}")
