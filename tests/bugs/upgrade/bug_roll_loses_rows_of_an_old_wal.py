"""If an idle shard still lists an old owner's WAL when the cluster is rolled from the previous release, its rows are lost.

Kind: loss
Promise: P1, P7
Takes: a rare combination
Shows: never, in any release. It guards the migration of such shards
Trigger: The previous release opens a crashed cluster of 0.6.0, raises it to its own level, and is killed before it has flushed the old WALs. This release
    takes over and is killed too, and the previous one comes back. In the control the previous release flushes first.
Cause: None. A takeover that only claimed the manifest and followed the stream would lose these rows.
"""

import signal

from cluster import http, previous, product, wait_for
from finding import CONTROL, conclude
from generate import metric
from stored import backup, stored

with stored("idle-after-the-switch") as (cluster, notes):
    (node,) = cluster.nodes

    def post(path):
        return http(node.url + path, cluster.token, b"")[0] == 200

    def run(binary):
        node.start(binary)
        wait_for("the node to be ready", node.ready)

    def wrong():
        return [it["database"] for it in notes["answers"] if cluster.query(it["database"], it["sql"]) != (200, it["rows"])]

    run(previous())
    wait_for("the raise", lambda: post("/api/upgrade/finalize"))
    backup.need(post("/api/upgrade/hold"), "the hold")
    backup.need(not CONTROL or (not wrong() and post("/api/node/flush")), "the flush")
    node.stop(signal.SIGKILL)

    node.entry["env"]["WINDLASS_MIGRATE"] = "false"
    run(product())
    after_roll, replayed = wrong(), metric(cluster, "wal_replayed_bytes_total")
    backup.need(after_roll or (replayed == 0) == CONTROL, "old WALs were left, unless they were flushed")
    node.stop(signal.SIGKILL)

    run(previous())
    after_rollback, again = wrong(), metric(cluster, "wal_replayed_bytes_total")

conclude(
    bool(after_roll or after_rollback or again),
    f"{replayed:.0f} bytes were migrated; wrong databases after the roll: {after_roll}, and after the rollback: {after_rollback}, which replayed {again:.0f}",
)
