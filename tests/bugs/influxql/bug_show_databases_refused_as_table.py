"""`SHOW DATABASES` is refused over Flight and `/api/v3/query_influxql`, which are to take any one statement that only reads.

Kind: other
Promise: Q19, C1
Takes: plain use
Shows: always
Trigger: an InfluxDB 3 client lists the databases. The control lists the retention policies.
Expected: a table with the name `plant`.
Got: 400, "send this statement to /query".
Cause: the parser makes it a `Statement::Manage`, and `InfluxQl::table` (crates/influxql/src/lib.rs) takes only a `Statement::Read`.
Siblings: none seen.
"""

from cluster import http
from finding import CONTROL, conclude
from rig import DB, T0, started

STATEMENT, NAME = ("SHOW RETENTION POLICIES", "autogen") if CONTROL else ("SHOW DATABASES", DB)

with started() as rig:
    rig.write([f"t v=1 {T0}"])
    status, body = http(rig.url("/api/v3/query_influxql", db=DB, q=STATEMENT), rig.token)
    assert status in (200, 400), (status, body)
conclude(status != 200 or NAME not in body.decode(), f"{status} {body.decode()}")
