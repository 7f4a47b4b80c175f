"""`database retain --now` says that it is final, but erases nothing of a table that was set to inherit within the undo window.

Kind: leak
Promise: "The period `inherit` makes a table follow its database again", and "once a period is final, lengthening it does not bring back what has expired"
    (docs/use/managing-data.md). `--now` "also reaches the past and the feed" (docs/use/past.md)
Takes: plain use
Shows: always. Release 0.8.0 has it too
Trigger: A table that was kept for ever is set to inherit its database's 90 days. The database then gets 10 days, with `--now`, and queries of the table
    follow that. In the control the table never had a period.
Expected: the old row is gone everywhere, or the command refuses, or names the table that it spares.
Cause: While the inheriting can be undone, the table's stored period is still its own (`Catalog::undoable`, crates/catalog/src/undo.rs). So
    `FinalExpiry::between` (crates/catalog/src/past/expiry.rs) exempts it. That keeps its undo, but neither the answer nor the manual says so.
Siblings: bug_final_inherit_erases_nothing.py.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, count, follow, order, quiet_moment, site

with site() as plant:
    order(plant, "POST", "configure/database", {"db": "plant", "retention_period": "90d"})
    order(plant, "POST", "configure/table", {"db": "plant", "table": "meter"} | ({} if CONTROL else {"retention_period": "forever"}))
    (_, cursor), now = follow(plant, "plant"), time.time_ns()
    plant.save("plant", f"meter kwh=1 {now - 40 * DAY}\nmeter kwh=2 {now}")
    moment = quiet_moment()
    plant.must("table", "retain", "--db", "plant", "meter", "inherit")
    done = plant.command("database", "retain", "plant", "10d", "--now")
    said = (done.stdout + done.stderr).strip()
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    shown = {"restore": count(plant, "copy", "meter", "kwh = 1"), "feed": sum(it.get("fields") == {"kwh": 1} for it in follow(plant, "plant", cursor)[0])}
    plant.must("database", "retain", "plant", "90d")
    shown["longer period"] = count(plant, "plant", "meter", "kwh = 1")
    conclude("this is final" in said and "meter" not in said and any(shown.values()), f"the command said '{said}', and the old row shows in {shown}")
