"""A view with `|> ORDER BY 2` is sorted by another column once its table has a new field.

Kind: wrong
Promise: where a view goes by places, "the stored text lists the columns that the table has at first" (docs/use/assets.md)
Takes: a rare combination
Trigger: the new field's name sorts before that column's. In the control it sorts last.
Cause: crates/sql/src/general/places.rs passed over the steps of a pipe.
"""

from finding import CONTROL
from rig import one_node, report, save, send, sql

STEPS = ["", "|> WHERE kw > 0", "|> SELECT *", "|> EXTEND 1 AS one", "|> JOIN (SELECT 1 AS one) o ON true", "|> UNION ALL (SELECT * FROM t)"]
with one_node() as cluster:
    save(cluster, "t,id=a kw=5 1", "t,id=b kw=3 1")
    for number, step in enumerate(STEPS):
        sql(cluster, f"CREATE VIEW v{number} AS SELECT * FROM t {step} |> ORDER BY 2 |> LIMIT 1")
    field = "wind" if CONTROL else "amps"
    save(cluster, f"t,id=a {field}=1 1", f"t,id=b {field}=2 1")
    got = {step: send(cluster, f"SELECT id FROM v{number}", form="csv") for number, step in enumerate(STEPS)}
report({step: "" if answer == (200, "id\nb\n") else repr(answer) for step, answer in got.items()})
