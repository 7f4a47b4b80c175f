"""A restore to a time after a stream's writer died lacks the writes that it acknowledged last, however long before that was.

Kind: wrong
Promise: "It has every write that was acknowledged a second before that time" (docs/use/past.md)
Takes: a crash
Shows: nearly always
Trigger: The nodes are killed just after a write, and started 10 s later. The restore is to 8 s after the write. The control kills none.
Cause: Only the writer knows that a cut is due. The next cut has the time at which it is made, so the search takes the one before the writes.
"""

import time

from finding import CONTROL, conclude
from rig import rfc3339, site

with site() as east:
    east.save("plant", "t v=0i 0")
    time.sleep(3)
    for number in range(1, 20):
        east.save("plant", f"t v={number}i {number}")
    at = rfc3339(time.time() + 8)
    if not CONTROL:
        east.kill(*east.nodes)
    time.sleep(10)
    east.revive()
    east.await_ready()
    time.sleep(3)
    print(east.must("restore", "--db", "plant", "--at", at, "--as", "copy"))
    rows = east.sql("copy", "SELECT count(*) AS n FROM t")[0]["n"]
    conclude(rows != 20, f"the copy has {rows} of the 20 rows that were acknowledged 8 s before its time")
