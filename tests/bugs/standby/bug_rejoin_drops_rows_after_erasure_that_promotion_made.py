"""`rejoin` does not merge the stranded rows that followed a final erasure, if the promotion has carried that erasure out.

Kind: loss
Promise: A stranded point "replaces what was there at the promotion", and "stranded rows that followed them are still merged" (docs/operate/standby.md)
Takes: ordinary faults: the standby is behind, and is promoted
Shows: always. Release 0.8.1 merges them, and keeps the erased rows too
Trigger: While the standby is full, the primary writes rows, erases rows, a table and a field for good, and writes to those names again. The link is cut, the
    standby gets room and is promoted, and the old site rejoins. In the control the standby has room until the erasures have arrived.
Got: The later rows are only in the file of all stranded rows, and `rejoin` does not say that it has left any out.
Cause: crates/standby/src/stranded/course.rs takes the erasures in the promotion's entry for the new primary's own, which outrank stranded rows.
Siblings: bug_rejoin_leaves_stranded_final_drops_undone.py
"""

import time

from finding import CONTROL, conclude
from rig import SMALL, column, link_cut, site, small_standby

WANTED = {"meter": ["Bob", "Hal"], "staff": ["Ike"], "guest": ["Jo"]}

with site(*SMALL, nodes=1) as east:
    east.save("plant", 'meter,customer=c17 name="Ada" 1\nmeter,customer=c18 name="Bob" 2\nstaff name="Cy" 1\nguest name="Di",room=1i 1')
    with small_standby(east) as (west, set_full):
        set_full(not CONTROL)
        east.save("plant", 'meter,customer=c17 name="Ed" 2\nstaff name="Flo" 2\nguest name="Gus" 2')
        east.must("delete", "--db", "plant", "meter", "--tag", "customer=c17", "--now")
        east.must("table", "drop", "--db", "plant", "staff", "--now")
        east.must("field", "drop", "--db", "plant", "guest", "name", "--now")
        if CONTROL:
            west.catch_up()
            set_full(True)
        east.save("plant", 'meter,customer=c17 name="Hal" 3\nstaff name="Ike" 3\nguest name="Jo" 3')
        time.sleep(5)
        with link_cut(east, west):
            set_full(False)
            west.must("standby", "promote")
            west.await_ready()
        east.await_role("superseded")
        print(east.must("standby", "rejoin", "--of", west.url))
        found = [{table: column(it, "plant", table, "name") for table in WANTED} for it in (east, west)]
conclude(found != [WANTED] * 2, f"the sites have {found}")
