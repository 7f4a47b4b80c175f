"""`database drop --now`, given to clear the new policy that blocks an undrop, destroys the database that was to come back.

Kind: loss
Promise: a dropped database can be brought back within the undo window (docs/use/managing-data.md)
Takes: plain use
Shows: always; not in 0.8.0
Trigger: `plant` is dropped with its policy `weekly`, which an agent then makes anew, so an undrop gets 409. `plant` is dropped with `--now`. The control drops
    only `plant/weekly`.
Expected: a refusal, or an original that is kept. Once nothing is in its way, a final drop destroys it.
Cause: crates/server/src/routes/configure/databases.rs, `remove`, took the order to mean all that was ever dropped under the name.
"""

from finding import CONTROL, conclude
from rig import need, rig

with rig() as r:

    def drop(db, **keys):
        return r.call("DELETE", "/api/v3/configure/database", {"db": db, **keys})[0]

    def undrop(db):
        return r.call("POST", "/api/v3/configure/undrop", body={"db": db})[0]

    for db in ("plant", "doomed"):
        r.write(db, ["meter kwh=1 1"])
        need(r.call("POST", "/write", {"db": db, "rp": "weekly"}, "load kw=1 1")[0] == 204, "the agent's write")
        need(drop(db) == 200, "the first drop")
        need(r.call("POST", "/write", {"db": db, "rp": "weekly"}, "load kw=2 2")[0] == 204, "the agent's next write")
        need(undrop(db) == 409, "a blocked undrop")
        if CONTROL or drop(db, now="true") == 409:
            need(drop(f"{db}/weekly", now="true") == 200, "the policy to go")
    need(drop("doomed", now="true") in (200, 404), "the last drop")
    statuses = [undrop("plant"), undrop("doomed")]
    conclude(statuses != [200, 404], f"the undrops get {statuses}")
