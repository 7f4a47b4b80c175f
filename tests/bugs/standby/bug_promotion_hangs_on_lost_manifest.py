"""`promote` never ends if the standby has lost one manifest and the primary is gone, so no database takes writes.

Kind: outage
Promise: a promotion "takes over as of the last cut, without the primary" (docs/operate/standby.md)
Takes: a rare combination: a lost object, and a lost site
Shows: always
Trigger: The primary is killed, and the standby loses the manifest of one of two databases. The control loses nothing.
Cause: `take_over` (crates/standby/src/mirror/take_over.rs) reads every manifest, and tries again for ever.
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from rig import attempt, column, need, pair, taker_of
from rigs import rig_of

with pair() as (east, west):
    for db in ("plant", "other"):
        east.save(db, "t v=1i 1")
    east.ask("POST", "/api/node/flush")
    time.sleep(25)
    west.catch_up()
    east.kill()
    bucket = rig_of("backup").main_bucket(west)
    need(bucket.keys("site/manifests/1-"), "a manifest to lose")
    for key in [] if CONTROL else bucket.keys("site/manifests/1-"):
        bucket.delete(key)
    said = attempt(west, 30, "standby", "promote")
    if serves := taker_of("other", "t v=2i 2", west):
        need(column(west, "other", "t") == [1, 2], "the other database to be whole")
        status, text, _ = west.ask("POST", "/api/v3/query_sql", {"db": "plant", "q": "SELECT v FROM t"})
        need(status != 200 or '"v":1' in text, f"the row or an error, and not {text}")
        print(text, attempt(west, 60, "repair", "--accept-loss"))
        wait_for("the shard", lambda: isinstance(west.sql("plant", "SELECT v FROM t"), list), 90)
        need(column(west, "plant", "t") == [1], "a repair to bring the row back")
    conclude(not serves, f"promote: {said}")
