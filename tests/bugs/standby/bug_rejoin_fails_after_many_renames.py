"""A site that has renamed a field in some hundred tables while it was cut off can neither save its stranded rows nor rejoin.

Kind: outage
Promise: docs/operate/standby.md: `rejoin` saves the stranded rows, merges them, and makes the site a standby
Takes: an ordinary fault during a rename in many tables
Shows: always. 0.8.0 does not have it
Trigger: The cut-off primary renames one field in each of 700 tables, and takes 12 MB. The standby is promoted. In the control it renames 10.
Cause: `Renames::cursor` in crates/standby/src/stranded/renames.rs adds every rename since the fork to the cursor, which the command sends in a URL.
Siblings: `--accept-loss` and `--no-merge` fail alike. A proxy that takes URLs of 8 KiB would refuse after 80 renames.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import attempt, link_cut, pair
from slow_link import megabyte

TABLES, OLD, NEW = [f"north_sea_turbine_{n:04}" for n in range(700)], "gearbox_temperature", "gearbox_oil_temperature"

with pair("--memory", "2GiB") as (east, west):
    east.save("plant", "\n".join(f"{table} {OLD}=79i 1" for table in TABLES))
    west.catch_up()
    with link_cut(east, west), ThreadPoolExecutor(8) as pool:
        time.sleep(1)
        list(pool.map(lambda table: east.must("field", "rename", "--db", "plant", table, OLD, NEW), TABLES[: 10 if CONTROL else None]))
        for number in range(12):
            east.save("plant", megabyte(number))
        west.must("standby", "promote")
    said = attempt(east, 35, "standby", "rejoin", "--of", west.url)
    rows = west.sql("plant", "SELECT count(*) AS n FROM noise")
conclude(rows != [{"n": 12000}], f"the primary gives {rows}, and `rejoin` says: {said[:150]} ... {said[-150:]}")
