"""If the old site has made many renames, `rejoin` gives a stranded point to another field when the primary has repeated one of them.

Kind: wrong
Promise: docs/operate/standby.md, "Stranded rows": "A rename that both sites have made counts once"
Takes: an ordinary fault during a rename in many tables, which the operator makes again after the promotion
Shows: always. 0.8.0 has it with any number of renames
Trigger: The cut-off primary renames a field in each of 40 tables, takes 3 MB, and saves a row with both names. The promoted standby repeats the rename in that
    row's table. In the control only that table had been renamed.
Cause: The renames went from page to page in the cursor, which dropped them all once they took 2 KiB.
"""

import time

from finding import CONTROL, conclude
from rig import column, link_cut, pair, unplaced
from slow_link import megabyte

TABLES, OLD, NEW = [f"north_sea_turbine_{n:04}" for n in range(40)], "gearbox_temperature", "gearbox_oil_temperature"

with pair("--memory", "1GiB") as (east, west):
    east.save("plant", "\n".join(f"{table} {OLD}=79i 1" for table in TABLES))
    west.catch_up()
    with link_cut(east, west):
        time.sleep(1)
        for table in TABLES[: 1 if CONTROL else None]:
            east.must("field", "rename", "--db", "plant", table, OLD, NEW)
        for number in range(3):
            east.save("plant", megabyte(number))
        east.save("plant", f"{TABLES[0]} {NEW}=80i,{OLD}=20i 2")
        west.must("standby", "promote")
        west.await_ready()
        west.must("field", "rename", "--db", "plant", TABLES[0], OLD, NEW)
    print(east.must("standby", "rejoin", "--of", west.url))
    found = [column(west, "plant", TABLES[0], NEW), column(west, "plant", TABLES[0], OLD), unplaced(east)]
conclude(found != [[79, 80], [20], ""], f"the renamed field, its successor and what is set aside are {found}")
