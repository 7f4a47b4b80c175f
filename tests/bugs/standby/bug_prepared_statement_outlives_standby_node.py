"""At a standby, a prepared statement of `flightsql-dbapi` runs with its previous values once the node that held the later ones has failed.

Kind: wrong
Promise: C3, as for bug_prepared_statement_runs_old_values_at_standby.py
Takes: a rare combination: a balancer that spreads calls, a run that is lost, and a node that fails before the next
Shows: always
Trigger: That node is paused, or killed and started again, or takes the later values while it stops. The control does the same at the primary.
Cause: As for that script.
"""

import signal
import sys
import time
from pathlib import Path

import cluster
from finding import CONTROL, conclude
from rig import need, pair

sys.path.append(str(Path(cluster.__file__).parent / "known"))
from prepared import Spread  # noqa: E402

with pair(nodes=2) as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    at, got = east if CONTROL else west, {}
    first, second = at.nodes
    for fault in ("pause", "restart", "stop"):
        statement = Spread(at, first)
        statement.bind(second, "plain")
        need(statement.run(first) == "plain", "a plain run to give its values")
        statement.bind(first, "earlier")
        if fault == "stop":
            second.send(signal.SIGTERM)
            time.sleep(1)
        statement.bind(second, "later")
        if fault == "pause":
            second.send(signal.SIGSTOP)
            time.sleep(6)
        elif fault == "restart":
            at.kill(second)
            at.revive()
            at.await_ready()
            time.sleep(1)
        got[fault] = statement.run(first)
        at.kill(second)
        at.revive()
        at.await_ready()
        time.sleep(1)
    conclude("earlier" in got.values(), f"it ran with {got} (None is an error)")
