"""Once an empty table is created with a retention, a restore to any earlier time lacks rows of the other tables. Nobody has given `--now`.

Kind: wrong
Promise: P8, PA3, "It has every write that was acknowledged a second before that time", and PA6, "What had expired by that time stays out, and nothing
    else expires until you set one" (docs/use/past.md)
Takes: plain use
Shows: always
Trigger: After the time that is restored, `table create debug --retention 1h` makes a new table. Rows of `wind` expire afterwards by its own period, and
    `meter` is given a shorter one by mistake, which can still be undone. The control creates `debug` without a period.
Cause: crates/catalog/src/draft/past.rs, `noting_erasure`. The first period of a table that the same intent creates is shorter than the one that it would
    inherit, so it is noted as a final shortening and an erasure, though the table has no rows. A restore then applies the present periods as of now
    (crates/catalog/src/past/copy.rs, `shortened`).
Siblings: the note also starts a scrub, which destroys in the past all that has expired in that database. bug_final_retention_of_one_table_empties_others_in_restore.py
    and bug_scrub_takes_rows_that_expired_later.py show what the note does after a real `retain --now`.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, count, need, order, quiet_moment, site

with site() as plant:
    order(plant, "POST", "configure/table", {"db": "plant", "table": "wind", "retention_period": "1d"})
    now = time.time_ns()
    plant.save("plant", f"wind speed=7 {now - DAY + 12 * SECOND}\nmeter kwh=1 {now - 30 * DAY}")
    moment = quiet_moment()
    need(count(plant, "plant", "wind") == 1, "a row that has not expired yet")
    order(plant, "POST", "configure/table", {"db": "plant", "table": "debug"} | ({} if CONTROL else {"retention_period": "1h"}))
    need(order(plant, "PUT", "configure/table", {"db": "plant", "table": "meter", "retention_period": "9d"})["undo_until"], "a period that can be undone")
    time.sleep(max(0, (now - time.time_ns()) / SECOND + 14))
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    shown = {table: count(plant, "copy", table) for table in ("wind", "meter")}
    conclude(shown != {"wind": 1, "meter": 1}, f"each table had one row at that time, and the copy has {shown}")
