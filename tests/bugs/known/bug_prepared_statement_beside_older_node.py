"""Behind a balancer that spreads calls over two releases, a prepared statement of `flightsql-dbapi` runs with its previous values.

Kind: wrong
Promise: C2, C3
Takes: an upgrade
Shows: always
Trigger: one of two nodes runs 0.6.0. Values are bound on one node and the run reaches the other, and then the reverse. In the control both
    nodes are new.
Expected: the later values, or an error.
Got: the earlier values, whichever node is asked.
Cause: a node of 0.5.0 or 0.6.0 neither hands its values over nor asks for those of others, and never uses them up.
"""

from cluster import previous, product, up
from finding import CONTROL, conclude
from network import save
from prepared import Spread
from rig import need

with up("--nodes", "2", "--store-nodes", "1", binary=product() if CONTROL else previous()) as cluster:
    old, new = cluster.nodes
    save(cluster, old, "plant", "t v=1")
    if not CONTROL:
        new.restart(product())
    got = {}
    for name, (asked, other) in {"old": (old, new), "new": (new, old)}.items():
        statement = Spread(cluster, asked)
        statement.bind(asked, "earlier")
        statement.run(other)
        statement.bind(other, "later")
        got[name] = statement.run(asked)
    # A client that stays on one node, and now and then connects anew, gets no error.
    statement = Spread(cluster, old)
    for number, node in enumerate([old, old, new, new, old, new]):
        statement.bind(node, str(number))
        need(statement.run(node) == str(number), f"run {number} on one node failed")
    statement.bind(old, "earlier")
    statement.run(old)
    statement.bind(new, "later")
    got["old, after its own run"] = statement.run(old)
conclude("earlier" in got.values(), f"it ran with {got} (None is an error)")
