"""The rows that an undrop brings back do not reach a consumer that has passed them, as they are by then and with nothing else again.

Kind: loss
Promise: P9, the feed never skips
Takes: plain use, and a consumer that is behind
Shows: always; not in 0.8.0
Trigger: That of bug_feed_skips_rows_that_undrop_brings_back.py, with several pages of rows, a delete and a new name among them, and two dropped tables that
    come back one after the other. The cursors are then given to the previous release. The control has no final retention.
Cause: The cursor did not remember that rows had been withheld.
"""

import os
import time
from collections import Counter

from cluster import lower
from finding import CONTROL, conclude
from rig import DAY, follow, need, order, site

ROWS = 60_000

with site() as plant:
    lower(plant.folder)
    plant.save("plant", "other v=1")
    _, cursor = follow(plant, "plant")
    old = time.time_ns() - 10 * DAY
    plant.save("plant", "\n".join(f"meter,id=m{n % 3} kwh=1 {old + n}" for n in range(ROWS)))
    order(plant, "POST", "delete", {"db": "plant", "table": "meter", "tags": {"id": "m0"}})
    plant.must("field", "rename", "--db", "plant", "meter", "kwh", "energy")
    for action in ("drop", "undrop", "drop"):
        plant.must("table", action, "--db", "plant", "meter")
    plant.save("plant", f"meter second=1 {old}\nmeter young=1\nother v=2")
    need(plant.ask("POST", "/query", db="plant", q="DROP SERIES FROM meter")[0] == 200, "the table to be emptied")
    plant.save("plant", "meter third=1")
    if not CONTROL:
        plant.must("table", "retain", "--db", "plant", "meter", "1d", "--now")
    got, cursors = [], [cursor]
    for name in (None, "second", "first"):
        if name:
            plant.must("table", "undrop", "--db", "plant", "meter", "--as", name)
        lines, cursor = follow(plant, "plant", cursor)
        got.append(dict(Counter(f"{it['table']}.{next(iter(it['fields']))}" for it in lines if "time" in it)))
        cursors.append(cursor)
    others = {"meter.young": 1, "meter.third": 1, "other.v": 1}
    wanted = [others | {"meter.kwh": ROWS, "meter.second": 1}, {}, {}] if CONTROL else [others, {"second.second": 1}, {"first.kwh": ROWS * 2 // 3}]
    plant.kill(*plant.nodes)
    plant.nodes[0].entry["argv"][0] = os.environ["WINDLASS_PREVIOUS_BINARY"]
    plant.revive()
    plant.await_ready()
    handed_on = Counter(f"{it['table']}.{next(iter(it['fields']))}" for it in follow(plant, "plant", cursors[1])[0] if "time" in it)
    is_alike = handed_on == wanted[1] | wanted[2]
    conclude(got != wanted or not is_alike, f"before and after each undrop, the consumer got {got}, and from the previous release {handed_on}")
