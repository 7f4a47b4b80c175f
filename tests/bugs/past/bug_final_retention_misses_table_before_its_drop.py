"""Rows and a field that were erased with `--now` show in a restore and in the feed, if their table was dropped earlier that day and made anew.

Kind: leak
Promise: PA11, "`--now`, on a delete, a drop or a shorter retention, also reaches the past and the feed. The rows are hidden there at once, and a
    restore to an earlier time succeeds without them" (docs/use/past.md)
Takes: plain use
Shows: always
Trigger: Two tables are emptied with `DROP SERIES`, and their agents go on writing. One gets `table retain 1d --now`, and the other `field drop --now`.
    The control empties them with `DELETE`.
Cause: Only a final delete is repeated in the dropped tables of its name (crates/catalog/src/draft/past.rs, `delete_from_namesakes`). A `FinalExpiry`
    and a dropped field name one table's ID.
Siblings: bug_final_delete_misses_database_before_its_drop.py.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, count, follow, need, quiet_moment, rows, site

with site() as plant:
    now = time.time_ns()
    plant.save("plant", "other v=1 1")
    _, cursor = follow(plant, "plant")
    plant.save("plant", f'trip km=17 {now - 10 * DAY}\nmeter kwh=1,owner="Ada" {now}')
    moment = quiet_moment()
    for table in ("trip", "meter"):
        status, text, _ = plant.ask("POST", "/query", db="plant", q=f"{'DELETE' if CONTROL else 'DROP SERIES'} FROM {table}")
        need(status == 200 and "error" not in text, f"the table to be emptied: {text}")
    plant.save("plant", f'trip km=2 {now}\nmeter kwh=2,owner="Ada" {now + 1}')
    need("final" in plant.must("table", "retain", "--db", "plant", "trip", "1d", "--now"), "a final period")
    need("final" in plant.must("field", "drop", "--db", "plant", "meter", "owner", "--now"), "a final drop")
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    restored = count(plant, "copy", "trip"), sum("owner" in row for row in rows(plant, "copy", "SELECT * FROM meter"))
    fields = [line["fields"] for line in follow(plant, "plant", cursor)[0] if "time" in line]
    fed = fields.count({"km": 17}), sum("owner" in it for it in fields)
    conclude(any(restored + fed), f"of the erased (old trips, owners), a later restore has {restored} and the feed delivers {fed}")
