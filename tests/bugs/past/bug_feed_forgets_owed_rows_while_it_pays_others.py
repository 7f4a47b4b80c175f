"""A consumer never gets a table's withheld rows, if that table is brought back while the consumer is still reading those of another.

Kind: loss
Promise: the feed "never skips", and a consumer that had passed withheld rows "then gets them" (docs/use/feed.md)
Takes: a rare combination, and a consumer that is behind
Shows: always; not in 0.8.0, which withholds nothing
Trigger: `meter` has several pages of withheld rows, and is brought back. `valve` has an old row from before that, is dropped after it, and its namesake gets a
    final retention. The consumer reads one page, and `valve` is brought back. In the control the consumer has caught up by then.
Cause: `pass_entry` (crates/feed/src/step.rs) clears the mark when it goes back, for all its tables. On the way forward `valve` is marked again only if it
    is veiled now or was dropped at the first undrop, and it is neither.
"""

import json
import time

from finding import CONTROL, conclude
from rig import DAY, follow, site

with site() as plant:

    def veil(table: str) -> None:
        plant.must("table", "drop", "--db", "plant", table)
        plant.save("plant", f"{table} v=0")
        plant.must("table", "retain", "--db", "plant", table, "1d", "--now")

    plant.save("plant", "other v=0")
    (_, cursor), old = follow(plant, "plant"), time.time_ns() - 10 * DAY
    plant.save("plant", "\n".join(f"meter v=1 {old + n}" for n in range(80_000)))
    veil("meter")
    _, cursor = follow(plant, "plant", cursor)
    plant.save("plant", f"valve v=7 {old}")
    plant.must("table", "undrop", "--db", "plant", "meter", "--as", "first")
    veil("valve")
    lines = []
    if CONTROL:
        lines, cursor = follow(plant, "plant", cursor)
    while not any(it.get("event") == "undrop_table" for it in lines):
        lines += map(json.loads, plant.ask("GET", "/api/feed", db="plant", cursor=cursor)[1].splitlines())
        cursor = lines.pop()["cursor"]
    plant.must("table", "undrop", "--db", "plant", "valve", "--as", "second")
    status, more, _ = plant.feed("plant", cursor)
    got = sum(it.get("fields") == {"v": 7} for it in lines + more)
    conclude(status == 200 and got == 0, f"the feed answered {status}, and gave the second table's row {got} times")
