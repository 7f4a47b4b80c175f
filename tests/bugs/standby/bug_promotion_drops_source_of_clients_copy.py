"""A promotion destroys rows that a client had copied and then erased, although the standby lacks the copy.

Kind: loss
Promise: "Promoting a standby after a site is lost loses at most the lag that it reported" (P8), and a final erasure reaches every reader and the feed
Takes: a rare combination: the standby is behind, a client moves rows by itself, and the primary is lost
Shows: always. Release 0.8.1 keeps the rows, and shows them
Trigger: While the standby is full, a client copies a database, a table, a field, some rows and a table's old rows, and erases each original with `--now`.
    The primary is lost, and the standby gets room and is promoted. In the control the originals are not erased.
Expected: No query or feed shows the originals, and the operator can bring each back. `rejoin` destroys a drop that the operator has left.
Cause: crates/catalog/src/draft/sites.rs makes every erasure final in the promotion's entry, and a client's copy leaves no sign.
Siblings: bug_promotion_drops_source_of_select_into.py, bug_full_standby_frees_source_of_clients_copy.py
"""

import time

from finding import CONTROL, conclude
from rig import SMALL, column, need, site, small_standby

PLACES = [("former", "t"), ("plant", "staff"), ("plant", "guest"), ("plant", "meter"), ("plant", "visit"), ("plant", "spare")]
ROWS = {"former": "t v=1i 1", "plant": "staff v=2i 1\nguest v=3i,room=1i 1\nmeter,id=a v=4i 1\nvisit v=5i 1\nspare v=6i 1"}
ERASURES = [
    "database drop former",
    "table drop --db plant staff",
    "field drop --db plant guest v",
    "delete --db plant meter --tag id=a",
    "table retain --db plant visit 1d",
    "table drop --db plant spare",
]
UNDOINGS = [
    "database undrop former",
    "table undrop --db plant staff",
    "field undrop --db plant guest v",
    "undelete --db plant meter",
    "table retain --db plant visit forever",
]


def values() -> list[int]:
    return [value for db, table in PLACES for value in column(west, db, table)]


with site(*SMALL, nodes=1) as east:
    east.save("plant", "beat v=0i")
    east.save("plant", "meter,id=a v=7i 2")
    east.ask("POST", "/api/node/flush")
    cursor = east.feed("plant")[2]
    for db, lines in ROWS.items():
        east.save(db, lines)
    with small_standby(east) as (west, set_full):
        everything = values()
        need(everything == [1, 2, 3, 4, 7, 5, 6], f"all rows at the standby, and not {everything}")
        set_full(True)
        east.save("copy", "\n".join(ROWS.values()))
        for erasure in [] if CONTROL else ERASURES:
            east.must(*erasure.split(), "--now")
        time.sleep(7)
        east.kill()
        set_full(False)
        west.must("standby", "promote")
        west.await_ready()
        fed = [line for line in west.feed("plant", cursor)[1] if line.get("table") != "beat" and "event" not in line and "v" in line["fields"]]
        shown = [] if CONTROL else values() + fed
        west.ask("POST", "/api/node/flush")
        west.ask("POST", "/api/node/compact")
        said = [west.command(*undoing.split()).stderr for undoing in UNDOINGS]
        back = values()
        east.revive()
        east.await_role("superseded")
        east.must("standby", "rejoin", "--of", west.url, "--erasures", "skip")
        left = west.must("database", "dropped")
conclude(
    bool(shown) or back != everything[: None if CONTROL else -1] or "spare" in left,
    f"the promoted site showed {shown}, and then had {back} of {everything}. The commands said {said}. Still dropped: {left}",
)
