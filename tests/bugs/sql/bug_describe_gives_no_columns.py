"""`DESCRIBE` and `SHOW COLUMNS` answer 200 with no columns for a table that does not exist, and for a rollup's table that does.

Kind: other
Promise: Q16, Q23
Takes: plain use
Shows: always
Trigger: describes `Turbine` without quotes, which is read as `turbine` and is no table, and `ten."Turbine"`. The control selects from them.
Expected: 400 for the unknown table, with the hint about quotes. For the rollup's, its columns or a refusal.
Got: an empty result for both.
Cause: crates/sql/src/parse/show.rs, `columns`, turns the statement into a filter on `information_schema.columns`, which has no row for either.
Siblings: none seen.
"""

from finding import CONTROL, conclude
from rig import START, ask, one_node, write

FORMS = ["SELECT count(*) FROM {}"] if CONTROL else ["DESCRIBE {}", "SHOW COLUMNS FROM {}"]

with one_node() as cluster:
    write(cluster, [f"Turbine,id=a kw=1 {START}"])
    done = cluster.command("rollup", "create", "--db", "d", "ten", "--every", "10min")
    assert done.returncode == 0 and len(ask(cluster, 'DESCRIBE "Turbine"')) == 3, done
    empty = [form.format(name) for form in FORMS for name in ("Turbine", 'ten."Turbine"') if ask(cluster, form.format(name)) == []]
conclude(bool(empty), f"{len(empty)} statements give an empty result: {empty}")
