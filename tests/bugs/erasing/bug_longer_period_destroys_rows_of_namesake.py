"""A longer period for a table that `DROP SERIES` once emptied destroys rows of another table, which was dropped under its name earlier.

Kind: loss
Promise: E4, E7 (docs/use/managing-data.md: a drop and a shorter retention can be undone for 24 hours)
Takes: plain use
Shows: always. It came with the fix that passes a longer period to a table's emptied forerunners
Trigger: a table that is kept for ever is given 9 days by mistake, and is dropped. A new table of that name is created with 20 days, written to,
    emptied with `DROP SERIES`, written to again, and given 30 days with `--now`. The control leaves out `DROP SERIES`.
Expected: the first table comes back with its row of 60 days, once its drop and its 9 days are undone.
Got: the last command prints nothing, since it lengthens a period. It has made 30 days final for the first table, whose row is gone for good.
Cause: crates/catalog/src/hint.rs, `sharers_of_period`. It takes every dropped table of that name for a forerunner, without following the marks.
Siblings: without `--now`, a longer period such as `forever` replaces the dropped table's own.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, need, rig

CONFIGURE, TABLE = "/api/v3/configure/", {"db": "plant", "table": "t"}

with rig() as it:
    it.write("plant", [f"t first=1i {(int(time.time()) - 60 * 86400) * SECOND}"])
    it.run("table", "retain", "--db", "plant", "t", "9d")
    it.run("table", "drop", "--db", "plant", "t")
    need(it.call("POST", CONFIGURE + "table", body=TABLE | {"retention_period": "20d"})[0] == 200, "the new table")
    it.write("plant", ["t v=2i"])
    if not CONTROL:
        need(not it.influxql("plant", "DROP SERIES FROM t"), "DROP SERIES")
    it.write("plant", ["t v=3i"])
    said = it.run("table", "retain", "--db", "plant", "t", "30d", "--now")
    if not CONTROL:
        it.run("table", "undrop", "--db", "plant", "t", "--as", "emptied")
    it.run("table", "undrop", "--db", "plant", "t", "--as", "earlier")
    it.run("table", "retain", "--db", "plant", "earlier", "inherit")
    rows = it.count("plant", "earlier WHERE first = 1")

conclude(rows != 1, f"the longer period printed {said!r}, and the table that was dropped before has {rows} of its 1 row")
