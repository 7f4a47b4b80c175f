"""A write to the name of a default policy's rollup is taken, and from then on InfluxQL answers from that one line in place of the rollup.

Kind: wrong
Promise: Q22, Q25
Takes: operator's slip
Shows: always
Trigger: `raw` is the default policy of `plant` and has the rollup `hourly`, which `SHOW RETENTION POLICIES ON plant` lists. A client writes one line
    with `rp=hourly`, as a leftover `SELECT … INTO hourly.turbine` does. In the control the rollup is of `plant` itself.
Expected: The line gets 400, since a rollup cannot be written to, and `SELECT count(kw) FROM hourly.turbine` still gives 5.
Got: 204, and the count is 1, with `db=plant` and with `db=plant/raw`.
Cause: crates/catalog/src/draft/schema.rs:17 and `check_free_name` refuse only the rollups of `plant` (`rollup_as_policy`), while `rollup_meant`
    (crates/catalog/src/policy.rs) also gives that name to those of its policies, but only while no database has it.
Siblings: `CREATE RETENTION POLICY hourly ON plant` does the same. `check_rollup_name` lets `plant/raw` take the name of the policy `plant/week`.
"""

from finding import CONTROL, conclude
from rig import need, rig

with rig() as it:

    def count() -> int:
        status, answer = it.call("GET", "/query", {"db": "plant", "q": "SELECT count(kw) FROM hourly.turbine"})
        need(status == 200 and "error" not in answer["results"][0], answer)
        return answer["results"][0]["series"][0]["values"][0][1]

    need(it.influxql("", "CREATE DATABASE plant" + ("" if CONTROL else " WITH NAME raw")) is None, "no database")
    need(it.call("POST", "/write", {"db": "plant"}, "\n".join(f"turbine,id=t{id} kw=1" for id in range(5)))[0] == 204, "no rows")
    it.run("rollup", "create", "--db", "plant" if CONTROL else "plant/raw", "hourly", "--every", "1h")
    need(count() == 5, "the rollup does not have the rows")
    status, _ = it.call("POST", "/write", {"db": "plant", "rp": "hourly"}, "turbine,id=stray kw=9")
    after = count()
    conclude(after != 5, f"the write got {status}, and the rollup then counted {after} of 5 rows")
