"""After a stop and a start with all clocks behind, a restore gives the state of a later time, and so has the mistake that it was to escape.

Kind: wrong
Promise: "Where the state at a time is not known, the restore gets 409 and says why", and after a jump back, restore to "the same, once they are mended"
    (docs/use/past.md)
Takes: a machine with both the nodes and the store that comes up with its clock behind
Shows: always, also in 0.8.0
Trigger: All processes stop for 12 s, and start an hour behind. Rows are deleted 5 s after the time that is restored, and the clocks are mended. The
    control starts with the right time.
Expected: the 100 rows, or 409.
Got: 200, and no rows.
Cause: While the jump is in doubt, `for_cuts` (crates/clock/src/lib.rs) counts on from the last recorded time, so those cuts are dated early by the
    whole stop. `cut_before` (crates/cuts/src/search.rs) takes them for right.
Siblings: a restore to a time within the stop has what was written after it.
"""

import time

from finding import CONTROL, conclude
from rig import count, need, quiet_moment, site
from rigs import rig_of

admitted = rig_of("admitted")

with site("--grace", "0s") as plant:
    plant.save("plant", "\n".join(f"meter,id=m1 kwh=1 {n}" for n in range(100)))
    time.sleep(2)
    admitted.known.stop_all(plant)
    time.sleep(12)
    admitted.restart_with_clocks_ahead(plant, 0 if CONTROL else -3600)
    moment = quiet_moment()
    time.sleep(3.5)
    plant.must("delete", "--db", "plant", "meter", "--tag", "id=m1")
    time.sleep(2)
    admitted.restart_with_clocks_ahead(plant, 0)
    status, text, _ = plant.ask("POST", "/api/v3/restore", {"db": "plant", "at": moment, "as": "copy"})
    need(status in (200, 409), f"a copy or a refusal: {status} {text}")
    restored = count(plant, "copy", "meter") if status == 200 else None
    conclude(restored not in (100, None), f"a restore to 5 s before the delete gets {status}, and has {restored} of 100 rows")
