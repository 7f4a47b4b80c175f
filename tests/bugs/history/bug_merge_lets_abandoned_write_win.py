"""A write whose client has gone replaces a later, acknowledged value if the shards merge or split between the two.

Kind: loss
Promise: B1, P6, docs/start/guarantees.md (a write with no clear answer can apply late, "but not over a write or deletion that was sent after its 504,
    or after its node saw the client go")
Takes: plain use
Shows: always
Trigger: a client resets the connection of a write of v=1, and 0.1 s later writes v=2 to the same point through the same node, with 204.
    Meanwhile the database's shards merge, as they do after a burst. `--wal-puts 2` makes both writes wait for one slot; on S3 the default
    bound is 10. In the control the shards never split, so they do not merge.
Expected: every point is 2.
Got: one or two points for each merge are 1, for good.
Cause: crates/stream/src/writer/cut.rs:74. `lay_out` groups a slot's batches by the range that each receiver cut them for, and sorts the groups by
    range. Owners apply them in that order. The merged range sorts before its parts, so the later write is applied first. The earlier one was
    first in the queue, so it was never contested.
Siblings: a split whose first piece sorts before its parent, which is any but the last shard's. A write that got 504 and arrives in one slot with its successor.
"""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import Rig, wait_for, write_path

DATABASES = ["d0", "d1", "d2"]
FLAGS = "--wal-puts", "2", "--balance-interval", "200ms", "--split-above", "1000000" if CONTROL else "500"


def shards(db: str) -> int:
    return len(node.rows(db, "SELECT * FROM system.shards"))


def overwrite(db: str, at: int) -> bool:
    """Gives up on one write, and then writes its point again."""
    with node.begin("POST", write_path(db), f"t,s=s0 v=1i {at}") as link:
        time.sleep(0.05)
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    time.sleep(0.1)
    return node.write(db, f"t,s=s0 v=2i {at}") == 204


with Rig(2, *FLAGS, stores=1) as rig, ThreadPoolExecutor(100) as pool:
    node, bulk, tries = rig.nodes[0], "\n".join(f"t,s=s{it} v=0i 0" for it in range(3000)), {}
    for db in DATABASES:
        wait_for("a split", lambda: node.write(db, bulk) == 204 and (CONTROL or shards(db) > 1))
    for at in range(1, 900):
        tries |= {(db, at): pool.submit(overwrite, db, at) for db in DATABASES}
        time.sleep(0.07)
        if at % 30 == 0 and (at >= 150 if CONTROL else all(shards(db) == 1 for db in DATABASES)):
            break
    saved = {point for point, done in tries.items() if done.result()}
    lost = saved & {(db, row["at"]) for db in DATABASES for row in node.rows(db, "SELECT CAST(time AS BIGINT) AS at FROM t WHERE v = 1")}
conclude(bool(lost), f"{len(lost)} of {len(saved)} acknowledged values were replaced by an older write whose client had gone")
