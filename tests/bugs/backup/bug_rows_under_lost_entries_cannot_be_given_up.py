"""Entries that made a field, a table and a database are lost with rows under them, and no repair lets the cluster go on without misfiling those.

Kind: outage
Promise: O9, B1
Takes: rare faults
Shows: always
Trigger: One table is flushed. A new field, table and database then get rows, of which some are flushed. The node is killed and its folder wiped, and
    the store loses all entries since the first flush. After `repair --accept-loss`, others are made that get the same IDs. The control loses nothing.
Expected: The first rows are there, and each new field, table and database has only its own row, also after a restart.
Got: The repair exits with 1, and no node starts.
Cause: As in backup/lost_last_entry_cannot_be_repaired.
Siblings: None known.
"""

from cluster import wait_for
from finding import CONTROL, conclude
from network import save
from rig import command, count, flush, kill, main_bucket, put_rows, small


def start(node):
    node.start()
    wait_for("the node to start or exit", lambda: node.ready() or not node.alive())
    return node.alive()


with small() as cluster:
    bucket, node = main_bucket(cluster), cluster.nodes[0]
    put_rows(cluster, "plant", 0, 3)
    flush(cluster)
    kept = bucket.keys("catalog/log/")
    for at in 10, 11:
        save(cluster, node, "plant", f"t lost=1i {at}\nlost v=1i {at}")
        save(cluster, node, "lost", f"t v=1i {at}")
        if at == 10:
            flush(cluster)
    kill(cluster)
    node.wipe()
    bucket.delete(*[key for key in bucket.keys("catalog/log/") if key not in kept and not CONTROL])
    repair = command(cluster, "repair", "--accept-loss")
    counts = []
    if start(node):
        save(cluster, node, "plant", "t fresh=2i 20\nfresh v=2i 20")
        save(cluster, node, "fresh", "t v=2i 20")
        kill(cluster)
        start(node)
        counts = [count(cluster, "plant"), count(cluster, "plant", "fresh"), count(cluster, "fresh")]
    verified = command(cluster, "verify").returncode
expected = [6 if CONTROL else 4, 1, 1]
conclude(repair.returncode or verified or counts != expected, f"repair exited with {repair.returncode} and verify with {verified}; counts {counts}")
