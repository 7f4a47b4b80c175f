"""A rehearsal exits with 0 though the top two of a ranking become other devices, if the ranking is sorted in a subquery and the `LIMIT` is outside.

Kind: wrong
Promise: RH2; crates/sql/README.md, the query around a sorted subquery "keeps that order", also for its `LIMIT`, so that leaves no choice open
Takes: plain use
Shows: always. With 0.9.0 too.
Trigger: `--queries` has `WITH ranked AS (… ORDER BY …) SELECT id FROM ranked`, with and without `LIMIT 2`. 0.8.1 cuts the means by which it sorts to 0, so
    this release gives the opposite order. In the control the same `ORDER BY` is the outermost query's.
Expected: Both queries are among the changes and the status is 1, or they could not be compared and the status is 2.
Got: The one is "not steady", since "its LIMIT may keep any of several rows", though each release always gives the same. The other is not mentioned.
Cause: `Shape::of` in src/upgrade/rehearse/shape.rs looks only at the outermost `ORDER BY`. With none, `hides_keys` is false and the limit counts as open.
Fix: Without an outermost `ORDER BY`, count one further in, or in a view that the query reads, as keys that are not shown.
Siblings: From reading: a view's own order, which `order_or_speed` in judge.rs never compares, and `SELECT * FROM sorted_view LIMIT n`.
"""

from finding import CONTROL, conclude
from forks_rig import SECOND, START, both_answers, need, of_previous_release, rehearse
from network import save

RANKED = "SELECT id FROM detector GROUP BY id ORDER BY avg(amps::numeric) DESC, id"
ALL = RANKED if CONTROL else f"WITH ranked AS ({RANKED}) SELECT id FROM ranked"

with of_previous_release() as cluster:
    save(cluster, cluster.nodes[0], "plant", "\n".join(f"detector,id=d{n} amps={n + 1}e-12 {START + n * SECOND}" for n in range(5)))
    queries = {"worst_two": f"{ALL} LIMIT 2", "worst_first": ALL}
    old, new = ([row["id"] for row in rows or []] for rows in both_answers(cluster, queries)["worst_two"])
    need((old, new) == (["d0", "d1"], ["d4", "d3"]), "an order that this release reverses")
    status, report = rehearse(cluster, queries)
untold = sorted(set(queries) - set(report["changes"] + report["not_compared"]))
conclude(status == 0 or bool(untold), f"{old} becomes {new}; the rehearsal exits with {status}, and passes {untold}")
