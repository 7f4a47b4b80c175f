"""After a second lowering of the level, a repair replaces the sound base with a backup's older one, and then no node of this release starts.

Kind: outage
Promise: P7
Takes: damaged object, and two ways back from an upgrade
Shows: always
Trigger: the level is raised and lowered, the cluster is backed up, and the level is raised and lowered again. The node is stopped, and the checkpoint's root
    becomes an old copy, from the second raise. Then `repair --backup`. The control starts the node without a repair.
Expected: the repair leaves the sound base alone, and the node starts from it, as in the control.
Got: "catalog/base/root: taken from the backup". The node exits, and asks for the later release.
Cause: crates/log/src/base.rs, `explain`, blames `BASE_KEY` for any `TooOld`, here the checkpoint's. `Copies::mend_catalog` in crates/shard/src/audit/copies.rs
    puts back every key that the error names, and does not compare the two bases.
Siblings: bug_no_way_back_after_raise.py
"""

import itertools
from pathlib import Path

from cluster import previous, previous_version, product, wait_for
from finding import CONTROL, conclude
from network import save
from rig import START, command, count, folder, main_bucket, must, put_rows, small, stop

ROOT, columns = "catalog/checkpoint/root", itertools.count()


def raise_and_lower() -> bytes:
    """Returns a root from in between."""
    node.restart(product())
    must(cluster, "upgrade", "finalize")
    for _ in range(2):
        before = bucket.get(ROOT) if ROOT in bucket.keys(ROOT) else None
        while ROOT not in bucket.keys(ROOT) or bucket.get(ROOT) == before:
            save(cluster, node, "plant", f"wide c{next(columns)}=1 {START}")
    root = bucket.get(ROOT)
    must(cluster, "upgrade", "lower", "--to", previous_version())
    node.restart(previous())
    return root


with small("--grace", "0s") as cluster, folder() as place:
    bucket, (node,) = main_bucket(cluster), cluster.nodes
    put_rows(cluster, "plant", 0, 100)
    raise_and_lower()
    must(cluster, "backup", place)
    old = raise_and_lower()
    stop(cluster)
    bucket.put(ROOT, old)
    if not CONTROL:
        cluster.binary = previous()
        command(cluster, "repair", "--backup", place)
    node.start(previous())
    wait_for("the node to start or exit", lambda: node.ready() or not node.alive())
    if not node.alive():
        conclude(True, "the node exits: " + Path(node.entry["log"]).read_text().splitlines()[-1])
    rows = count(cluster, "plant")
conclude(rows != 100, f"the node starts, and has {rows} of 100 rows")
