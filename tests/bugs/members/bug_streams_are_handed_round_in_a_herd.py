"""Once streams outnumber nodes, every member with two hands one to the same idle node, which passes all but one on to the next.

Kind: outage
Promise: P7
Takes: plain use
Shows: always
Trigger: At level 67, 15 nodes keep 15 streams. Three are stopped, so several members write two, and one is started again. The control keeps 3 streams.
Expected: the node that came back takes one stream at most.
Got: it takes one from each crowded member. On a large cluster the moves run to a thousand, and outlast the load.
Cause: crates/stream/src/writer/balance.rs:58 has each writer choose its heir as if no other did.
"""

import re
import time

from cluster import held_at_67
from finding import CONTROL, conclude

with held_at_67("--nodes", "15", "--store-nodes", "1", "--", "--streams", "3" if CONTROL else "15", "--grace", "0s") as cluster:
    assert cluster.write("plant", "t v=1 1") == 204
    for node in cluster.nodes[-3:]:
        node.stop()
    time.sleep(2)
    returning = cluster.nodes[-1]
    returning.start()
    time.sleep(5)
    log = cluster.command("catalog", "log").stdout
    joins = re.findall(rf'Join .*?Incarnation\((\d+)\), name: "{returning.entry["name"]}"', log)
    assert len(joins) == 3, joins
    taken = set(re.findall(rf"OpenGeneration . stream: StreamId\((\d+)\).*writer: Incarnation\({joins[-1]}\)", log))
    assert CONTROL or taken, "the idle node took no stream"
    conclude(len(taken) > 1, f"the node that came back was given {len(taken)} streams")
