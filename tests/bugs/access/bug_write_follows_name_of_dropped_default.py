"""A write that names no policy is filed under a new policy that only has the name of the dropped default.

Kind: wrong
Promise: B1, E2, docs/reference/influxql.md (a write that names no policy goes to the default)
Takes: plain use
Shows: always
Trigger: a write to `/write?db=plant` is slow to send its body. Meanwhile the default policy `week` is dropped, and an agent that names it makes it again.
    In the control no agent does.
Expected: the point is in `autogen`, which is the default by then.
Got: 204, and the point is in the new `week`, which has never been the default.
Cause: crates/ingest/src/receiver.rs. The default is looked up again only if no policy has its name.
Siblings: the same for a write that is referred to a stream's writer.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from rig import User, need, reply_on, until

LINE = b"m v=2i 2"

with up("--nodes", "1", "--store-nodes", "1", "--", "--grace", "0s", "--threads", "2") as cluster:
    user = User(cluster)
    user.must("CREATE DATABASE plant WITH NAME week")
    with user.begin("POST", "/write", len(LINE), db="plant") as connection:
        time.sleep(0.3)
        user.must("DROP RETENTION POLICY week ON plant")
        until("the agent's write", lambda: CONTROL or user.write_v1("plant", "m v=1i 1", rp="week") == 204)
        connection.sendall(LINE)
        status = reply_on(connection).status
    need(status in (204, 503, 504), f"the write got {status}")
    default, named = user.values("plant"), user.values("plant/week")

conclude(2 in named or (status == 204 and 2 not in default), f"the write got {status}; the default has {default}, and week has {named}")
