"""A client that polls inside psycopg's `pipeline()` keeps a node from stopping, and goes on getting answers from it.

Kind: other
Promise: At a node that stops, "running statements finish, with those that were sent together with them, and then each connection is closed" (docs/use/postgres.md)
Takes: a planned stop
Trigger: Each query is sent after the last was answered, with `Flush` and no `Sync`. The control polls without a pipeline. 0.8.0 has this too.
Cause: `begin_work` (crates/postgres/src/session/queries.rs) looks for a stop only if not `is_midway`, which only `ReadyForQuery` resets.
"""

import contextlib
import signal
import time

import psycopg
from finding import CONTROL, conclude
from rig import column, connect, plant

PATIENCE = 25

answered = 0.0
with plant(nodes=2) as cluster:
    link = connect(cluster, 1)
    with contextlib.suppress(psycopg.OperationalError), contextlib.nullcontext() if CONTROL else link.pipeline():
        column(link, "SELECT v FROM first")
        cluster.nodes[1].send(signal.SIGTERM)
        began = time.monotonic()
        while answered < PATIENCE:
            assert column(link, "SELECT v FROM first") == [1]
            answered = time.monotonic() - began
            time.sleep(0.2)
conclude(answered >= PATIENCE, f"the node still took a new query {answered:.0f} s after its SIGTERM")
