"""The feed says nothing of the rows that it left out while their table or database was dropped, when an undrop brings them back.

Kind: loss
Promise: The feed "never skips", and an `undelete` event tells a consumer to query the rows that are back (docs/use/feed.md)
Takes: plain use, and a consumer that is behind
Shows: always; not in 0.8.0, which delivers those rows
Trigger: A table, and then a database, is dropped and made anew. The new one gets a day with `--now`, and the old one is brought back. The control sets no
    period, and must get no such event.
Cause: `pass_entry` (crates/feed/src/step.rs) told an undrop without regard to its veils.
Siblings: bug_feed_skips_rows_that_undrop_brings_back.py.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, follow, rfc3339, site

with site() as plant:
    told = []
    for db, kind, named in (("one", "table", ["--db", "one", "meter"]), ("two", "database", ["two"])):
        plant.save(db, "meter kwh=0")
        _, cursor = follow(plant, db)
        plant.save(db, f"meter kwh=1 {time.time_ns() - 10 * DAY}")
        plant.must(kind, "drop", *named)
        plant.save(db, "meter kwh=2")
        if not CONTROL:
            plant.must(kind, "retain", *named, "1d", "--now")
        plant.must(kind, "undrop", *named, "--as", "history")
        lines, _ = follow(plant, db if kind == "table" else "history", cursor)
        early, late = (rfc3339(time.time() - hours * 3600) for hours in (25, 23))
        told += [(it["table"], it["first"], early < it["last"] < late) for it in lines if it.get("event") == "undelete"]
    conclude(told != ([] if CONTROL else [("history", None, True), ("meter", None, True)]), f"the feed tells these undeletes: {told}")
