"""A prepared statement of `flightsql-dbapi` runs with its previous values once other statements have pushed the later ones out.

Kind: wrong
Promise: C3
Takes: a rare combination: a balancer that spreads calls, a run that is lost, and 16 MiB of other bindings before the next
Shows: always
Trigger: Values are bound on one node and never run. The next are bound on another, and then many large ones of other statements. The control binds none of
    those.
Cause: A node that has no room forgets its oldest binding, and nothing says so (crates/sql/src/bindings.rs).
"""

from cluster import up
from finding import CONTROL, conclude
from network import save
from prepared import Spread

with up("--nodes", "2", "--store-nodes", "1") as cluster:
    one, other = cluster.nodes
    save(cluster, one, "plant", "t v=1")
    statement = Spread(cluster, one)
    statement.bind(one, "earlier")
    statement.bind(other, "later")
    for _ in range(0 if CONTROL else 20):
        Spread(cluster, other).bind(other, "x" * (1 << 20))
    got = statement.run(one)
    statement.bind(one, "last")
    last = statement.run(one)
conclude(got == "earlier" or last != "last", f"it ran with {got}, and then with {last} (None is an error)")
