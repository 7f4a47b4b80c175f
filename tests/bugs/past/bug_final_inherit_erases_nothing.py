"""`table retain inherit --now` says that it has removed the older rows for good, but a restore, the feed and a longer period all bring them back.

Kind: leak
Promise: "A drop, a `delete` or a `retain` with `--now`" is final, and "the command says `this is final`" (docs/use/managing-data.md). It "also reaches the past and
    the feed" (docs/use/past.md)
Takes: plain use
Shows: always. Release 0.8.0 has it too
Trigger: A table is kept for ever. Its database gets 10 days, which can be undone. The table is then set to inherit, with `--now`. The control gives the table
    10 days of its own, with `--now`.
Expected: the old row is gone everywhere, or the command refuses, or does not call itself final.
Cause: The answer goes by `would_remove_rows` (crates/catalog/src/undo.rs), which counts the database's pending period. The change itself, and `noting_erasure`
    (crates/catalog/src/draft/past.rs), go by the stored one. That is no shorter than the table's, so nothing is erased.
Siblings: by reading, if the stored period lies between the two, only the rows before that are erased.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, count, follow, order, quiet_moment, site

with site() as plant:
    order(plant, "POST", "configure/table", {"db": "plant", "table": "meter", "retention_period": "forever"})
    (_, cursor), now = follow(plant, "plant"), time.time_ns()
    plant.save("plant", f"meter kwh=1 {now - 40 * DAY}\nmeter kwh=2 {now}")
    moment = quiet_moment()
    plant.must("database", "retain", "plant", "10d")
    said = plant.command("table", "retain", "--db", "plant", "meter", "10d" if CONTROL else "inherit", "--now").stdout.strip()
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    shown = {"restore": count(plant, "copy", "meter", "kwh = 1"), "feed": sum(it.get("fields") == {"kwh": 1} for it in follow(plant, "plant", cursor)[0])}
    plant.must("database", "retain", "plant", "90d")
    shown["longer period"] = count(plant, "plant", "meter", "kwh = 1")
    conclude("this is final" in said and any(shown.values()), f"the command said '{said}', and the old row shows in {shown}")
