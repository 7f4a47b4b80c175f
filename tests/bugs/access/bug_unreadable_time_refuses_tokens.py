"""If MinIO cannot read the cluster's record of the time, a restarted node refuses every token that has an expiry, and makes no new token.

Kind: outage
Promise: T4, W7
Takes: rare faults
Shows: always
Trigger: a bit of `cluster/time` is flipped on MinIO's disk while the node is stopped. No database has a retention. The control leaves the object whole.
Expected: a token that has a day left reads and writes, and the operator can make another, as on release 0.5.0. The record can be made again.
Got: 503 for all three, "the time cannot be confirmed", with no end. /ready is 200, and tokens without an expiry work.
Cause: crates/server/src/access.rs:115 waits for a first reading of the clock, even to make a token that never expires, and the reading begins with a
    get of the record that nothing repairs (crates/clock/src/lib.rs, `read_and_record`).
Siblings: catalog/entry_that_minio_cannot_read_stops_all is the same answer of MinIO for another object.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from proxy import BUCKET, minio
from rigs import rig_of

access, catalog = rig_of("access"), rig_of("catalog")
KEY = "cluster/time"

with minio() as gateway, up("--nodes", "1", *gateway.flags, "--", "--grace", "0s", "--threads", "2") as cluster:
    operator, node = access.User(cluster), cluster.nodes[0]
    guest = access.token(cluster, "guest", "--read", "plant", "--write", "plant", "--expires", "24h")
    access.need(guest.write("plant", "m v=1i 1") == 204, "a write")
    node.stop()
    if not CONTROL:
        body = catalog.bucket_behind(gateway).get(KEY)
        catalog.rot(gateway.data / BUCKET / KEY, body)
    node.start()
    access.until("the node", node.ready)
    time.sleep(5)
    access.need(operator.write("plant", "m v=2i 2") == 204 and operator.values("plant") == [1, 2], "the operator's own token works")
    grant = {"resource_type": "db", "resource_names": ["plant"], "actions": ["read"]}
    made = operator.call("POST", "/api/v3/configure/token", {"token_name": "lasting", "permissions": [grant]})
    statuses = [guest.sql("plant", "SELECT v FROM m")[0], guest.write("plant", "m v=3i 3"), made[0]]

conclude(statuses != [200, 204, 201], f"the token's query and write, and a new token, got {statuses}: {made[1] if made[0] != 201 else ''}")
