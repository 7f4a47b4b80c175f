"""An undelete that a ready node has taken gets 504 when that node is restarted in an orderly way, as in a roll.

Kind: outage
Promise: P7: "A rolling upgrade or a rollback fails no request sent to a node that reports ready" (docs/start/guarantees.md); U15
Takes: plain use
Shows: always. Release 0.8.0 answers 200
Trigger: The shard's owner is sent an undelete of 400,000 rows, and gets SIGTERM once that has begun. In the control another node takes the request.
Expected: 200, with the rows back.
Got: 504, "shard 1 was not purged: None", long before the node's `--grace` is over. The cluster finishes the work later. If the operator then runs the
    failed command again, it takes back the delete before, which was meant.
Cause: `see_through` (crates/shard/src/past/graft/finish.rs) gives up at the first error once its node is not active. A drain moves that node's shards,
    and each move fails the purge that is under way.
Siblings: by the code, a restore, which waits in the same function.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import need, order, rows, site

with site("--grace", "40s", nodes=3, latency="50,15") as plant, ThreadPoolExecutor() as pool:
    for part in range(4):
        plant.save("plant", "\n".join(f"meter,id=m{number} kwh=1 {10**18 + part}" for number in range(100_000)))
    owner = [it.entry["name"] for it in plant.nodes].index(rows(plant, "plant", "SELECT owner FROM system.shards")[0]["owner"])
    asked = (owner + CONTROL) % 3
    order(plant, "POST", "delete", {"db": "plant", "table": "meter", "start": "2000-01-01T00:00:00Z"})
    need(plant.nodes[asked].ready(), "a ready node")
    undelete = pool.submit(plant.ask, "POST", "/api/v3/undelete", {"db": "plant", "table": "meter"}, asked)
    while " GRAFT " not in plant.must("catalog", "log", "--limit", "10000"):
        need(not undelete.done(), "the undelete to begin")
    need(not undelete.done(), "an undelete that is under way")
    plant.nodes[owner].send(signal.SIGTERM)
    status, text, _ = undelete.result()
    conclude(status != 200, f"the undelete got {status} {text}")
