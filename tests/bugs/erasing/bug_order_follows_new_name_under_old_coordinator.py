"""While a node of an earlier release coordinates, a deletion or a final drop that is held up destroys what has been brought back under another name.

Kind: loss
Promise: P1
Takes: ordinary fault, while releases are mixed
Shows: always
Trigger: a node of 0.6.0 coordinates. The new node that is given the order is paused as its announcement is put, until that has been called off. Through another
    node, the table is dropped and brought back under another name, and a row is written to that name. The control gives the order after those.
Expected: that row stays, since no order had its name.
Got: the order announces itself again and succeeds, and the row is gone for good.
Cause: such a coordinator passes over `Hint::ResolvedAt`, and the asked node does not look at the names again after its announcement.
Siblings: bug_delete_follows_renamed_table.py, bug_final_order_follows_new_name.py
"""

from cluster import previous, product, up, wait_for
from finding import CONTROL, conclude
from network import coordinator
from proxy import minio
from rig import Rig, need
from stall import stalled

API, LAST, lost = "/api/v3/configure/", previous(), []
# For each database, a word of the order's deed, and the order.
CASES = {
    "deleted": (b"delete rows", lambda it: it.call("POST", "/query", {"db": "deleted", "q": "DELETE FROM t WHERE host = 'a'"})),
    "dropped": (b"drop", lambda it: it.call("DELETE", API + "table", {"db": "dropped", "table": "t", "now": "true"})),
}

# On a busy machine the paused node may be evicted, which ends its order. So both cases get a second try.
for turn, (db, (deed, order)) in enumerate([*CASES.items()] * 2):
    if turn == len(CASES) and (lost or CONTROL):
        break
    with minio() as proxy, up("--nodes", "3", *proxy.flags, "--", "--grace", "0s", binary=LAST) as cluster:
        it, old = Rig(cluster), coordinator(cluster)
        for node in cluster.nodes:
            if node is not old:
                node.restart(product())
        wait_for("a first write", lambda it=it, db=db: it.try_write(db, ["t,host=a v=1i 1"])[0] == 204)
        need(coordinator(cluster) is old, "the old coordinator")
        named = {"db": db, "table": "t"}
        with stalled(it, proxy, db, deed, order):
            wait_for("the drop", lambda it=it, named=named: it.call("DELETE", API + "table", named)[0] in (200, 404))
            wait_for("the undrop", lambda it=it, named=named: it.call("POST", API + "undrop", body=named | {"as": "kept"})[0] in (200, 404))
            wait_for("the later write", lambda it=it, db=db: it.try_write(db, ["kept,host=a v=2i 2"])[0] == 204)
        wait_for("a query", lambda it=it, db=db: it.try_sql(db, "SELECT * FROM kept")[0] in (200, 400))
        status, rows = it.try_sql(db, "SELECT * FROM kept WHERE v = 2")
        if status == 400 or (status == 200 and not rows):
            lost.append(db)

conclude(bool(lost), f"the later row is gone in these cases: {lost}")
