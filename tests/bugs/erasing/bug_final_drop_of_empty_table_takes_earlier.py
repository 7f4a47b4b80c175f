"""`table drop --now` of a new table without columns also destroys an earlier table of that name, whose drop could still be undone.

Kind: loss
Promise: E2, E4, docs/use/managing-data.md ("`drop --now` also destroys what was dropped under that name earlier, if nothing has the name now")
Takes: plain use
Shows: always. Release 0.6.0 holds
Trigger: a table with 5 rows is dropped by mistake, and a set-up script creates it again, with a retention and no columns. To free the name, the
    operator drops the new table with `--now`, and then undrops the old one. No `DROP SERIES` is sent. In the control the new table has a field.
Expected: the undrop brings the 5 rows back.
Got: 404, and the rows are destroyed.
Cause: crates/server/src/routes/configure/tables.rs:174 takes every table without columns for what `DROP SERIES` leaves, and purges all that was
    dropped under its name.
Siblings: crates/catalog/src/draft/undo.rs:25 removes such a table for good, with its retention, though the answer has an `undo_until`. At line 60 an
    undrop removes it in place of answering 409.
"""

from finding import CONTROL, conclude
from rig import need, rig

TABLE = {"db": "plant", "table": "t"}

with rig() as it:
    it.write("plant", [f"t v={n} {n}" for n in range(5)])
    it.run("table", "drop", "--db", "plant", "t")
    fields = [{"name": "v", "type": "float64"}] * CONTROL
    created = it.call("POST", "/api/v3/configure/table", body=TABLE | {"tags": [], "fields": fields, "retention_period": "30d"})
    need(created[0] == 200, created)
    it.run("table", "drop", "--db", "plant", "t", "--now")
    undrop = it.call("POST", "/api/v3/configure/undrop", body=TABLE)
    rows = it.count("plant", "t")
conclude(rows != 5, f"the undrop got {undrop}, and {rows} of 5 rows are back")
