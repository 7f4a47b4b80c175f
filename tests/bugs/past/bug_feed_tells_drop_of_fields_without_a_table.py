"""The feed gives an event `drop_fields` whose `table` is null, for a drop that was repeated in a dropped table which has since been destroyed.

Kind: wrong
Promise: `drop_fields` has the key `table` (docs/use/feed.md). "The feed tells no delete or drop of fields in a dropped table" (CHANGELOG.md)
Takes: plain use
Shows: always. Release 0.8.0 does not have it
Trigger: A table is dropped and written again, and a field of the new one is dropped with `--now`. The first drop's window ends before the consumer gets
    there. In the control the window is a day.
Cause: `Outlook::was_dropped` (crates/feed/src/step.rs) asks whether the catalog has the table as hidden. It no longer does once that is purged, and a purge
    is no `Happening`.
Siblings: the same follows a second `table drop`, with `--now`, under any window.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from rig import follow, order, site

with site("--flush-interval", "2s", "--undo-window", "24h" if CONTROL else "5s") as plant:
    plant.save("plant", "turbine kw=1,typo=1 1")
    _, cursor = follow(plant, "plant")
    order(plant, "DELETE", "configure/table", db="plant", table="turbine")
    plant.save("plant", "turbine kw=2,typo=2 2")
    order(plant, "DELETE", "configure/field", db="plant", table="turbine", field="typo", now="true")
    wait_for("the drop to become final", lambda: CONTROL or not order(plant, "GET", "configure/undrop"))
    tables = [it["table"] for it in follow(plant, "plant", cursor)[0] if it.get("event") == "drop_fields"]
    conclude(tables != ["turbine"], f"one field was dropped, and the feed tells of drops from the tables {tables}")
