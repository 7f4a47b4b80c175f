"""A `DELETE FROM t` that is held up erases rows that are written to `x` meanwhile, if `t` was brought back under that name.

Kind: loss
Promise: docs/reference/influxql.md ("A statement is worked out again if its policies or measurements are dropped … while it runs")
Takes: ordinary fault
Shows: always. Release 0.5.0 has no announcements, and loses such a row if the same happens during a long search
Trigger: the node that runs `DELETE FROM t WHERE host = 'a'` is paused as its announcement is put, until that has been called off. Through another node,
    `t` is dropped and brought back as `x`, and a row is written to `x`. The control pauses nothing.
Expected: `x` keeps that row, since no statement named `x`.
Got: the `DELETE` announces itself again and succeeds, and the row is gone for good.
Cause: crates/influxql/src/request.rs, `erase`. Only `DROP MEASUREMENT` sends `Hint::ResolvedAt`, and `check_names` in crates/catalog/src/draft/hints.rs
    does not look at `DeleteRows`.
Siblings: `DROP SERIES FROM t` drops `x`, which can be undone.
"""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import up, wait_for
from finding import CONTROL, conclude
from network import coordinator, owners
from proxy import minio
from rig import Rig, need

API, ROUNDS = "/api/v3/configure/", 3

with minio() as proxy, up("--nodes", "3", *proxy.flags) as cluster, ThreadPoolExecutor(1) as pool:
    it, asked = Rig(cluster), Rig(cluster)
    for turn in range(1, ROUNDS + 1):
        old, new, is_announced = f"t{turn}", f"x{turn}", threading.Event()
        wait_for("a first write", lambda old=old: it.try_write("plant", [f"{old},host=a v=1i 1"])[0] == 204)
        it.node = cluster.nodes.index(coordinator(cluster))
        others = [node for node in cluster.nodes if node is not cluster.nodes[it.node]]
        paused = min(others, key=owners(cluster, "plant").__contains__)
        asked.node = cluster.nodes.index(paused)
        # The last round's pause may have had it evicted.
        wait_for("the node to serve", lambda old=old: asked.try_sql("plant", f"SELECT * FROM {old}")[0] == 200)

        def pause(request, paused=paused, is_announced=is_announced):
            if request.method == "PUT" and request.key.startswith("catalog/log/") and b"delete rows" in request.body and not is_announced.is_set():
                paused.send(0 if CONTROL else signal.SIGSTOP)
                is_announced.set()
            return request.forward()

        proxy.rule = pause
        deletion = pool.submit(asked.call, "POST", "/query", {"db": "plant", "q": f"DELETE FROM {old} WHERE host = 'a'"})
        need(is_announced.wait(30), "the announcement")
        if CONTROL:
            deletion.result()
        named = {"db": "plant", "table": old}
        wait_for("the drop", lambda named=named: it.call("DELETE", API + "table", named)[0] in (200, 404))
        wait_for("the undrop", lambda named=named, new=new: it.call("POST", API + "undrop", body=named | {"as": new})[0] in (200, 404))
        wait_for("the later write", lambda new=new: it.try_write("plant", [f"{new},host=a v=2i 2"])[0] == 204)
        paused.send(signal.SIGCONT)
        answer = deletion.result()
        if is_lost := it.count("plant", f"{new} WHERE v = 2") == 0:
            break

conclude(is_lost, f"in round {turn}, the deletion gave {answer}, and the later row is {'gone' if is_lost else 'there'}")
