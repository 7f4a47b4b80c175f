"""The table that `DROP SERIES` left is in the way of an undrop, and dropping it with `--now` destroys the rows that were to come back.

Kind: loss
Promise: E4 (docs/use/managing-data.md: `drop --now` destroys what was dropped under that name earlier only "if nothing has the name now")
Takes: plain use
Shows: always. It came with the fix that ties a successor to one table. Before that, and in 0.5.0, the second undrop succeeds
Trigger: a table with its own period is emptied with `DROP SERIES` twice, and an agent writes between. The second is undone under another name. Undoing
    the first gets 409, since "another table 't' already exists". So that table, which is empty, is dropped with `--now`. In the control an agent has
    written to it by then.
Expected: the undrop succeeds, at once or after that drop, with the 2 first rows.
Got: the drop has destroyed them, and the undrop gets 404. After a drop without `--now`, the undrop brings the empty table back.
Cause: crates/server/src/routes/configure/tables.rs, `remove`. It goes by `stands_in` and purges every namesake, while the undrop goes by
    `stood_in_for`, by which this table stands in for none.
"""

from finding import CONTROL, conclude
from rig import need, rig

UNDROP, TABLE = "/api/v3/configure/undrop", {"db": "plant", "table": "t"}

with rig() as it:
    it.write("plant", ["t v=1i 1", "t v=2i 2"])
    it.run("table", "retain", "--db", "plant", "t", "forever")
    need(not it.influxql("plant", "DROP SERIES FROM t"), "the first DROP SERIES")
    it.write("plant", ["t v=3i 3"])
    need(not it.influxql("plant", "DROP SERIES FROM t"), "the second DROP SERIES")
    it.run("table", "undrop", "--db", "plant", "t", "--as", "later")
    if CONTROL:
        it.write("plant", ["t v=4i 4"])
    statuses = [it.call("POST", UNDROP, body=TABLE)[0]]
    if statuses == [409]:
        it.run("table", "drop", "--db", "plant", "t", "--now")
        statuses.append(it.call("POST", UNDROP, body=TABLE)[0])
    rows = it.count("plant", "t")

conclude(rows != 2, f"the undrops got {statuses}, and {rows} of 2 rows are back")
