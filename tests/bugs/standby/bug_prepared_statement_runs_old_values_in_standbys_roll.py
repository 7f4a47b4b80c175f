"""While a standby is rolled from 0.8.0, a new node runs a prepared statement of `flightsql-dbapi` with its previous values.

Kind: wrong
Promise: C3; docs/use/clients.md, "each run collects them from all nodes", which asks to keep the calls on one node only beside releases before 0.7.0
Takes: a rare combination: a roll, a balancer that spreads calls, a run that is lost, and a node that stops between a binding and its run
Shows: always, on 0.8.0 too
Trigger: Values are bound on the new node and never run. The next are bound on the node of 0.8.0, which gets SIGTERM. In the control both nodes are new.
Cause: `Departures::seats` (crates/sql/src/bindings.rs) goes by `Head::losses` (crates/standby/src/head.rs), which only a new node that changes the seats counts
    up. A node of 0.8.0 gives up its own seat, and neither counts that nor spends its statements.
Siblings: bug_prepared_statement_runs_old_values_at_standby.py. By reading, a new node that is killed is not counted either while one of 0.8.0 leads.
"""

import sys
from pathlib import Path

import cluster
from cluster import lower, previous
from finding import CONTROL, conclude
from rig import SMALL, site

sys.path.append(str(Path(cluster.__file__).parent / "known"))
from prepared import Spread  # noqa: E402

with site(*SMALL, nodes=1) as east, site(*SMALL, number=1, of=east) as west:
    lower(east.folder)
    west.catch_up()
    east.save("plant", "t v=1i 1")
    new, old = west.nodes
    old.restart(None if CONTROL else previous())
    west.catch_up()
    statement = Spread(west, new)
    statement.bind(new, "earlier")
    statement.bind(old, "later")
    old.stop()
    got = statement.run(new)
    conclude(got == "earlier", f"it ran with {got} (None is an error)")
