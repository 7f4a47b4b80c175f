"""A consumer with a condition never gets a withheld row that passes it, if the field was renamed or dropped before its table was.

Kind: loss
Promise: the feed "never skips", and "tables and fields have the names that they had when the row was written". A consumer that had passed withheld rows "then
    gets them" (docs/use/feed.md)
Takes: a rare combination, and a consumer that is behind
Shows: always; not in 0.8.0, which withholds nothing
Trigger: A consumer follows `meter` where `kwh > 0`. An old row is written, `kwh` is renamed or dropped, and the table is dropped. Its new namesake gets a final
    retention, the consumer catches up, and the table and the field are brought back. A consumer that starts from the same cursor afterwards gets the row.
    The control has no final retention.
Expected: the row, or a refusal.
Got: no row, and no event either.
Cause: `learn_names` (crates/feed/src/step.rs) gives arrears the schema that they had at the undrop. The condition's column is NULL in that, and a field that
    is still dropped then is left out of the row.
Siblings: without a condition, the values of such a dropped field are skipped too. A consumer of `table=meter` gets arrears whose `table` is the new name.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, follow, need, site

with site() as plant:
    asked, got = {"table": "meter", "where": "kwh > 0"}, {}
    for db in ("renamed", "dropped"):
        plant.save(db, "meter kwh=0,volts=1")
        _, first = follow(plant, db, **asked)
        plant.save(db, f"meter kwh=5 {time.time_ns() - 10 * DAY}")
        plant.must("field", *(["rename", "--db", db, "meter", "kwh", "energy"] if db == "renamed" else ["drop", "--db", db, "meter", "kwh"]))
        plant.must("table", "drop", "--db", db, "meter")
        plant.save(db, "meter kwh=0")
        if not CONTROL:
            plant.must("table", "retain", "--db", db, "meter", "1d", "--now")
        before, cursor = follow(plant, db, first, **asked)
        plant.must("table", "undrop", "--db", db, "meter", "--as", "former")
        if db == "dropped":
            plant.must("field", "undrop", "--db", db, "former", "kwh")
        status, after, _ = plant.feed(db, cursor, **asked)
        need(any("time" in it for it in follow(plant, db, first, **asked)[0]), "the first cursor to give the row")
        got[db] = sum("time" in it for it in before + after) if status == 200 else f"status {status}"
    conclude(0 in got.values(), f"of one row in each case, the consumer got {got}")
