"""At a standby, values that `flightsql-dbapi` binds at a node in its `--grace` are not found by a run at another, which fails as the client's own mistake.

Kind: other
Promise: C3, "a prepared statement from one node works on any other", or else the run gets `UNAVAILABLE` (docs/use/clients.md)
Takes: a planned restart, and a balancer that spreads calls
Shows: always, on 0.8.0 too
Trigger: A node gets SIGTERM and acknowledges a binding a second later. The run goes to the other while the first still serves. The control is at the primary.
Expected: the value, or `UNAVAILABLE`.
Got: `INVALID_ARGUMENT`, "no value was given for the parameter $1".
Cause: A standby's node gives up its seat when its grace begins, so `take_binding` (crates/sql/src/bindings.rs) no longer asks it. `keep_binding` then only
    marks what the others hold, and acknowledges values that none of them can reach.
Siblings: By reading, the same at a node that has woken from a pause and has not yet taken its seat again.
"""

import contextlib
import io
import signal
import sys
import time
from pathlib import Path

import cluster
from finding import CONTROL, conclude
from rig import pair

sys.path.append(str(Path(cluster.__file__).parent / "known"))
from prepared import Spread  # noqa: E402

with pair("--grace", "5s", nodes=2) as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    at = east if CONTROL else west
    staying, stopping = at.nodes
    statement = Spread(at, staying)
    stopping.send(signal.SIGTERM)
    time.sleep(1)
    statement.bind(stopping, "value")
    with contextlib.redirect_stdout(io.StringIO()) as said:
        got = statement.run(staying)
    conclude(got != "value" and "unavailable" not in said.getvalue(), f"the run gave {got or said.getvalue()[:100]}")
