"""In a roll, a prepared statement of `flightsql-dbapi` runs with its previous values if all its calls reach nodes of the earlier release.

Kind: wrong
Promise: C2, C3
Takes: an upgrade
Shows: always
Trigger: two of three nodes run 0.6.0, and a balancer sends the statement's calls to those. In the control all nodes are new.
Expected: the later values, or an error.
Got: the earlier values.
Cause: a node of 0.4.0 to 0.6.0 runs the values that it was last sent. The new node never learns that the statement exists.
Siblings: bug_prepared_statement_beside_older_node.py
"""

import os
from pathlib import Path

from cluster import product, up
from finding import CONTROL, conclude
from network import save
from prepared import Spread

with up("--store-nodes", "1", binary=product() if CONTROL else Path(os.environ["WINDLASS_0_6_BINARY"])) as cluster:
    one, other, new = cluster.nodes
    save(cluster, one, "plant", "t v=1")
    new.restart(product())
    statement = Spread(cluster, one)
    statement.bind(one, "earlier")
    statement.run(one)
    statement.bind(other, "later")
    got = statement.run(one)
conclude(got == "earlier", f"it ran with {got} (None is an error)")
