"""Acknowledged rows that the database has are never delivered, if their table was dropped while a new one of its name got `retain --now`.

Kind: loss
Promise: The feed "delivers every acknowledged row at least once ... It never skips", and "Rows of a delete or drop that can still be undone are
    delivered" (docs/use/feed.md). docs/use/past.md keeps them out only "while they are dropped", and no page tells a consumer to query after an undrop
Takes: plain use, and a consumer that is behind
Shows: always; not in 0.8.0
Trigger: History is loaded into `meter`, which is dropped and made anew. The new one gets a day with `--now`. A consumer catches up, and the dropped table
    is brought back. In the control the consumer catches up after the undrop.
Cause: `Erased::for_readers` (crates/cuts/src/erased.rs) applies veils. They are lifted by an undrop, but the cursor has passed the rows.
Siblings: bug_final_retention_misses_table_before_its_drop.py, whose mending brought this.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, count, follow, site

with site() as plant:
    plant.save("plant", "other v=1")
    lines, cursor = follow(plant, "plant")
    plant.save("plant", "\n".join(f"meter,id=m{n} kwh=1 {time.time_ns() - 10 * DAY}" for n in range(100)))
    plant.must("table", "drop", "--db", "plant", "meter")
    plant.save("plant", "meter kwh=2")
    plant.must("table", "retain", "--db", "plant", "meter", "1d", "--now")
    if not CONTROL:
        lines, cursor = follow(plant, "plant", cursor)
    plant.must("table", "undrop", "--db", "plant", "meter", "--as", "history")
    delivered = sum(it.get("fields") == {"kwh": 1} for it in lines + follow(plant, "plant", cursor)[0])
    stored = count(plant, "plant", "history")
    conclude(delivered < stored, f"the table has {stored} rows, and a consumer that has caught up got {delivered}")
