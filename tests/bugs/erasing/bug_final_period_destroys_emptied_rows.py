"""A longer period with `--now` destroys rows that `DROP SERIES` took before the table was written again.

Kind: loss
Promise: E4, E7 (docs/use/managing-data.md: a drop and a shorter retention can be undone for 24 hours)
Takes: plain use
Shows: always. It came with the fix that passes a longer period to a table's emptied forerunners
Trigger: a table that is kept for ever is given 9 days by mistake, emptied with `DROP SERIES` and written again. It is given 5 days and then 30, both
    with `--now`. The control leaves out the 30 days.
Expected: the emptied table comes back with its row of 60 days, once its shorter period is undone.
Got: the last command prints nothing, since it lengthens a period. It has made 30 days final for the emptied table.
Cause: crates/server/src/routes/configure/retention.rs, `set`. `--now` holds for every table that gets the period.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, need, rig

with rig() as it:
    it.write("plant", [f"t v=1i {(int(time.time()) - 60 * 86400) * SECOND}"])
    it.run("table", "retain", "--db", "plant", "t", "9d")
    need(not it.influxql("plant", "DROP SERIES FROM t"), "DROP SERIES")
    it.write("plant", ["t v=2i"])
    for period in ["5d"] if CONTROL else ["5d", "30d"]:
        it.run("table", "retain", "--db", "plant", "t", period, "--now")
    it.run("table", "undrop", "--db", "plant", "t", "--as", "emptied")
    it.run("table", "retain", "--db", "plant", "emptied", "inherit")
    rows = it.count("plant", "emptied")

conclude(rows != 1, f"the emptied table has {rows} of its 1 row")
