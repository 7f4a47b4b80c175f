"""An InfluxQL `DELETE` that matches several hundred devices can never be taken back, and neither can the table's deletes before it.

Kind: loss
Promise: E19 and PA8, "`undelete` takes back the table's last delete that was not final, and run again the one before. An InfluxQL `DELETE` counts as
    one" (docs/use/past.md)
Takes: plain use
Shows: always
Trigger: One meter is deleted. `DELETE FROM meter WHERE site = 'north' AND id != '...'` then matches 900 others, whose IDs are UUIDs. That is within the
    limit of 1,000. In the control it matches 400.
Cause: The statement makes one deletion for each combination of tags, and the undelete's graft lists them all in one setting
    (crates/catalog/src/past/mod.rs, `GraftKind::Undelete`). A setting may have 64 KiB (crates/catalog/src/draft/schema.rs, `attach`), so the graft is
    refused with 400 each time. Only the last delete can be taken back, so the earlier ones are out of reach too.
Siblings: the longer the values, the fewer it takes: 16 of 4 KiB. Until the undo window ends, `restore --at` still has the rows, in another database.
"""

import uuid

from finding import CONTROL, conclude
from rig import count, need, order, quiet_moment, site

METERS = [str(uuid.UUID(int=number)) for number in range(402 if CONTROL else 902)]

with site() as plant:
    plant.save("plant", "\n".join(f"meter,site=north,id={it} kwh=1 1" for it in METERS))
    quiet_moment()
    need(order(plant, "POST", "delete", {"db": "plant", "table": "meter", "tags": {"id": METERS[0]}})["undo_until"], "a delete that can be undone")
    status, text, _ = plant.ask("POST", "/query", db="plant", q=f"DELETE FROM meter WHERE site = 'north' AND id != '{METERS[1]}'")
    need(status == 200 and "error" not in text and count(plant, "plant", "meter") == 1, f"the statement to succeed: {text}")
    refusals = [plant.command("undelete", "--db", "plant", "meter").stderr.strip() for _ in range(2)]
    shown = count(plant, "plant", "meter")
    conclude(shown != len(METERS), f"after two undeletes the table has {shown} of {len(METERS)} rows: {refusals}")
