"""A restore to a time at which all clocks were behind reads hundreds of entries one after the other before it is refused, and times out on a busy store.

Kind: outage
Promise: "Where the state at a time is not known, the restore gets 409 and says why" (docs/use/past.md)
Takes: wrong clocks, and a catalog that changes often
Shows: always. 0.8.0 does not make that search
Trigger: All processes start an hour behind, and are mended. Each side of that has many entries. The restore's requests to the store are counted. In the control
    the catalog is quiet.
Cause: `Past::entry` (crates/cuts/src/search.rs) read to the end of a stretch of 128 entries, and `dates::check` calls it for each step of a bisection.
"""

import re
import time

from finding import CONTROL, conclude
from rig import need, quiet_moment, site
from rigs import rig_of

admitted = rig_of("admitted")

with site() as plant:

    def add_entries(prefix: str, count: int) -> None:
        for number in range(1 if CONTROL else count):
            plant.save("plant", f"{prefix}{number} v=1 1")

    def requests() -> float:
        return sum(map(float, re.findall(r"^windlass_blob_gets_total (\S+)$", plant.ask("GET", "/metrics")[1], re.MULTILINE)))

    add_entries("a", 130)
    time.sleep(2)
    admitted.restart_with_clocks_ahead(plant, -3600)
    time.sleep(6)
    moment = quiet_moment()
    time.sleep(6)
    add_entries("b", 110)
    admitted.restart_with_clocks_ahead(plant, 0)
    time.sleep(3)
    before = requests()
    status, text, _ = plant.ask("POST", "/api/v3/restore", {"db": "plant", "at": moment, "as": "copy"})
    made = requests() - before
    need(before and status == 409, f"a count, and a refusal: {before} {status} {text}")
    conclude(made > 1500, f"the refusal took {made:.0f} requests to the store")
