"""After `rejoin`, the tables and fields that the old site had dropped for good show at both sites.

Kind: leak
Promise: "What was dropped, deleted or revoked stays gone on every node" (docs/start/guarantees.md)
Takes: an ordinary fault: the link between the sites is cut, and the standby is promoted
Shows: always
Trigger: While the link is cut, the primary makes every kind of final erasure, and writes to those names again. It also erases a table whose ID the promoted
    site gives to another. If `rejoin` asks, the operator has them repeated. In the control the erasures reach the standby first.
Cause: `rejoin` only prints the orders that are stranded.
Siblings: bug_rejoin_leaves_stranded_revocation_and_erasure_undone.py
"""

import time

from finding import CONTROL, conclude
from rig import column, link_cut, pair

BEFORE = 'meter,customer=c17 name="Ada" 1\nmeter,customer=c18 name="Bob" 2\nstaff name="Cy" 1\nguest name="Di",room=1i 1\nvisit name="Ed" 1'
WANTED = {"meter": ["Bob", "Hal"], "staff": ["Ike"], "guest": ["Jo"], "visit": [], "own": ["Kim"]}


def erase() -> None:
    east.save("plant", 'passing name="Gus" 1')
    east.must("table", "drop", "--db", "plant", "passing", "--now")
    east.must("delete", "--db", "plant", "meter", "--tag", "customer=c17", "--now")
    east.must("table", "drop", "--db", "plant", "staff", "--now")
    east.must("field", "drop", "--db", "plant", "guest", "name", "--now")
    east.must("table", "retain", "--db", "plant", "visit", "1d", "--now")
    east.must("database", "drop", "former", "--now")


with pair() as (east, west):
    east.save("plant", BEFORE)
    east.save("former", 'staff name="Flo" 1')
    if CONTROL:
        erase()
    west.catch_up()
    with link_cut(east, west):
        time.sleep(1)
        if not CONTROL:
            erase()
        east.save("plant", 'meter,customer=c17 name="Hal" 3\nstaff name="Ike" 3\nguest name="Jo" 3')
        west.must("standby", "promote")
        west.save("plant", 'own name="Kim" 1')
    east.await_role("superseded")
    first = east.command("standby", "rejoin", "--of", west.url)
    print(first.stdout, first.stderr)
    if first.returncode:
        print(east.must("standby", "rejoin", "--of", west.url, "--erasures", "repeat"))
    found = [({table: column(it, "plant", table, "name") for table in WANTED}, column(it, "former", "staff", "name")) for it in (east, west)]
conclude(found != [(WANTED, [])] * 2, f"the sites have {found}")
