"""A consumer never gets the rows that were withheld from it, nor an `undelete`, if a node of release 0.8.0 takes its cursor past their undrop.

Kind: loss
Promise: the feed delivers every acknowledged row "or it fails. It never skips", and a cursor works "across ... rolls" (docs/use/feed.md)
Takes: a rare combination, and a roll back
Shows: always; not in 0.8.0, which withholds nothing
Trigger: That of bug_feed_skips_rows_that_undrop_brings_back.py. The node is rolled back before the undrop, and forward again once the consumer has passed
    that. The control only restarts it.
Expected: the row or a 410, at the latest from the new release.
Cause: Release 0.8.0 hands the cursor's mark on. `look` (crates/feed/src/step.rs) then drops it, since its table is neither dropped nor brought back ahead of
    the cursor, and does not ask whether that is because it is back already.
"""

import os
import time

from cluster import lower, product
from finding import CONTROL, conclude
from rig import DAY, count, follow, need, site

with site() as plant:
    lower(plant.folder)
    plant.save("plant", "meter kwh=0")
    _, cursor = follow(plant, "plant")
    plant.save("plant", f"meter kwh=5 {time.time_ns() - 10 * DAY}")
    plant.must("table", "drop", "--db", "plant", "meter")
    plant.save("plant", "meter kwh=0")
    plant.must("table", "retain", "--db", "plant", "meter", "1d", "--now")
    lines, cursor = follow(plant, "plant", cursor)
    for is_back in (True, False):
        plant.kill(*plant.nodes)
        plant.nodes[0].entry["argv"][0] = os.environ["WINDLASS_PREVIOUS_BINARY"] if is_back and not CONTROL else str(product())
        plant.revive()
        plant.await_ready()
        if is_back:
            plant.must("table", "undrop", "--db", "plant", "meter", "--as", "former")
        status, more, cursor = plant.feed("plant", cursor)
        lines += more
        if status != 200:
            break
    need(count(plant, "plant", "former", "kwh = 5") == 1, "the row to be back")
    has_row = any(it.get("fields") == {"kwh": 5} for it in lines)
    conclude(status == 200 and not has_row, f"the feed answered {status}, with {[it.get('event') or it['fields'] for it in lines]}")
