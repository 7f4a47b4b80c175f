"""Just after the level has risen, a write that is sent after its table's or database's drop gets 204, and goes into what was dropped.

Kind: loss
Promise: B1, P1, E1, E3
Takes: ordinary fault
Shows: always in a raise from the level of 0.3.0
Trigger: a shard's owner hears nothing from its peers for a moment. Meanwhile the upgrade is made final, and a table or a database
    is dropped, with 200. After that the owner is sent a present point for it. The control drops with `now=true`.
Expected: the write makes the table anew, and the point is read there, as it is after a drop that is final.
Got: 204, but no query shows the point. It is in the dropped table, and is destroyed with that.
Cause: crates/ingest/src/owner_wal.rs (`was_erased`). Until its shard has switched to a stream, an owner puts first and reads the catalog's tail
    afterwards. The receiver then asks whether a drop took the row, and knows only of final drops. It takes the row for saved if the drop can be undone.
Siblings: none seen. Owners switch 0.3 s apart, so with 150 of them this can happen for 45 s after the raise.
"""

import os
import signal

from finding import CONTROL, conclude
from rig import Rig, wait_for

lost = []
for dropped in "table?table=t&", "database?":
    rig = Rig(3, "--grace", "100ms")
    founder, new = rig.nodes[0], os.environ["WINDLASS_BINARY"]
    founder.argv[0] = os.environ["WINDLASS_PREVIOUS_BINARY"]
    with rig:
        assert founder.call("POST", "/api/upgrade/hold")[0] == 200
        founder.stop(signal.SIGTERM)
        founder.argv[0] = new
        founder.start()
        wait_for("the founder to be ready", founder.ready)
        healthy = rig.coordinator()
        for db in (f"plant{at}" for at in range(20)):
            healthy.save(db, "t,s=a v=1i 1")
            [owner] = rig.owners(db)
            if owner is not healthy:
                break
        owner.save(db, "t,s=a v=1i 1")
        assert healthy.call("POST", "/api/upgrade/resume")[0] == 200
        rig.cut([(node, owner) for node in rig.nodes if node is not owner])
        assert healthy.call("POST", "/api/upgrade/finalize")[0] == 200
        assert healthy.call("DELETE", f"/api/v3/configure/{dropped}db={db}&now={str(CONTROL).lower()}")[0] == 200
        status = owner.write(db, "t,s=b v=2i")
        rig.heal()
        shown = [row["v"] for row in healthy.rows(db, "SELECT v FROM t")]
        print(dropped, status, shown)
        lost += [dropped.partition("?")[0]] * (status == 204 and shown != [2])
conclude(bool(lost), f"an acknowledged point was lost after {len(lost)} of 2 drops: {lost}")
