"""A lowering to 0.8.1 does not name a view that this release alone can answer.

Kind: other
Promise: LW4. going-back.md: "Views ... are kept", and what 0.8.1 lacks is named
Takes: plain use
Shows: always
Trigger: A finalized cluster has a view with `LATERAL (... LIMIT 1)`. In the control it has no `LIMIT`.
Expected: The lowering is refused and names the view. It is granted once that is dropped.
Cause: As in bug_view_that_old_nodes_cannot_read_is_stored.py.
"""

from cluster import previous_version, up
from finding import CONTROL, conclude

LIMIT = "" if CONTROL else "ORDER BY time DESC LIMIT 1"
VIEW = f"CREATE VIEW latest AS SELECT id, v FROM (VALUES ('a')) AS d(id), LATERAL (SELECT v FROM t WHERE t.id = d.id {LIMIT}) AS x"

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    assert cluster.write("plant", "t,id=a v=1i 1") == 204
    assert cluster.command("query", "--db", "plant", VIEW).returncode == 0
    lower = ["upgrade", "lower", "--to", previous_version()]
    first = cluster.command(*lower)
    assert cluster.command("query", "--db", "plant", "DROP VIEW latest").returncode == 0
    assert cluster.command(*lower).returncode == 0
is_named = first.returncode != 0 and "'latest' of 'plant'" in first.stderr
conclude(first.returncode != 0 if CONTROL else not is_named, f"the lowering exited with {first.returncode}: {first.stderr}")
