"""`system.audit` records every ordinary delete as `delete rows, describe`, so a search for the action `delete rows` misses it.

Kind: wrong
Promise: `system.audit` has a row for each administrative change, with its `action` (docs/operate/securing.md). Nothing was described
Takes: plain use
Shows: always. Release 0.8.0 does not have it
Trigger: Any delete that can be undone. The control gives `--now`.
Cause: Such a delete now carries the note `UNDO_OFFER`, and `describe` (crates/door/src/audit.rs) takes any note for a description.
Siblings: InfluxQL's `DELETE`, and the text of the order's announcement.
"""

from finding import CONTROL, conclude
from rig import rows, site

with site() as plant:
    plant.save("plant", "meter,id=a kwh=1 1")
    plant.must("delete", "--db", "plant", "meter", "--tag", "id=a", *(["--now"] if CONTROL else []))
    actions = [it["action"] for it in rows(plant, "plant", "SELECT action FROM system.audit WHERE table_name = 'meter'")]
    conclude(actions != ["delete rows"], f"one delete is on record as {actions}")
