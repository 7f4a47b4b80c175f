"""A write whose client has gone shows up after an InfluxQL `DELETE` of its series that was sent and acknowledged later.

Kind: wrong
Promise: E2, docs/start/guarantees.md (a write with no clear answer can apply late, "but not over a write or deletion that was sent after its 504, or after its
    node saw the client go")
Takes: ordinary fault
Shows: always
Trigger: the packets from one node to the others are dropped for half a second. A client sends it the first point of a series, and gives up. It then
    deletes that series through another node. The link heals. The control deletes with `/api/v3/delete`.
Expected: the series stays gone.
Got: the point shows.
Cause: crates/influxql/src/erase/filters.rs:33. The statement deletes only the combinations of tags that it finds among the stored rows. It finds none,
    commits nothing, and so the batch is not contested.
Siblings: a range of time in which the table has no row yet.
"""

import time
from urllib.parse import urlencode

from finding import CONTROL, conclude
from rig import Rig, write_path

TRIES = 3

shown = 0
with Rig(3) as rig:
    rig.nodes[0].save("plant", "t,s=first v=0i 1")
    for at in range(TRIES):
        healthy = rig.writers()[0]
        slow = rig.besides(healthy, *rig.owners("plant"))
        slow.save("plant", "t,s=first v=0i 1")
        rig.cut([(slow, node) for node in rig.nodes])
        with slow.begin("POST", write_path("plant"), f"t,s=s{at} v=1i 1"):
            time.sleep(0.3)
        time.sleep(0.1)
        if CONTROL:
            status, text = healthy.call("POST", "/api/v3/delete", {"db": "plant", "table": "t", "tags": {"s": f"s{at}"}})
        else:
            status, text = healthy.call("POST", "/query?" + urlencode({"db": "plant", "q": f"DELETE FROM t WHERE s = 's{at}'"}))
        sql = f"SELECT v FROM t WHERE s = 's{at}'"
        assert status == 200 and "error" not in text and not healthy.rows("plant", sql)
        rig.heal()
        time.sleep(2)
        shown += bool(healthy.rows("plant", sql))
conclude(shown > 0, f"{shown} of {TRIES} series showed a point that was given up before they were deleted")
