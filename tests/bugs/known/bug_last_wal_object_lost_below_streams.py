"""If a cluster crashed at the level of 0.3.0 and the store then loses an end of a WAL, the migration leaves a row out of answers, with no error.

Kind: loss
Promise: B1, O8
Takes: rare faults
Shows: always
Trigger: 0.6.0 acknowledged five rows one by one at the level of 0.3.0, and was killed. The WAL object with the last row is deleted, or that with the
    first, or all, and this release migrates the cluster. The last is also deleted after a repair has vouched for it, and before a repair from a backup that
    was taken while the node ran. The control deletes no object.
Expected: Five rows, or a refusal that changes nothing. Then five rows, after a repair from a backup of the stopped cluster.
Got: 200 with four rows.
Cause: crates/shard/src/wal/replay.rs. Without its last object a WAL looks as if it ended sooner, and without its first as if it had been trimmed.
Siblings: bug_last_slot_lost_unnoticed.py
"""

from pathlib import Path

from finding import CONTROL, conclude
from stored import ACCEPT_LOSS, backup, starts, stored

ROWS, HEARTBEAT = 5, "cluster/heartbeat"
LAST = slice(-1, None)

counts = {}
for case, lost in ("last", LAST), ("first", slice(1)), ("all", slice(None)), ("after a repair", LAST), ("early backup", LAST):
    with stored("32-unflushed") as (cluster, _), backup.folder() as place, backup.folder() as early:
        bucket, (node,) = backup.main_bucket(cluster), cluster.nodes
        del node.entry["env"][ACCEPT_LOSS]
        keys = bucket.keys("wal/")
        backup.need(len(keys) == ROWS, "an object for each row")
        backup.must(cluster, "backup", place)
        if case == "after a repair":
            backup.must(cluster, "repair", "--backup", place)
        if not CONTROL:
            bucket.delete(*keys[lost])
        if case == "early backup":
            bucket.put(HEARTBEAT, b"an earlier beat")
            backup.must(cluster, "backup", early)
            bucket.put(HEARTBEAT, (cluster.folder / "objects" / HEARTBEAT).read_bytes())
            backup.must(cluster, "repair", "--backup", early)
        before = bucket.keys("catalog/"), bucket.keys("wal/")
        if not starts(node):
            backup.need("repair --backup" in Path(node.entry["log"]).read_text(), "a refusal that names the way out")
            backup.need(before == (bucket.keys("catalog/"), bucket.keys("wal/")), "a refusal that changes nothing")
            backup.must(cluster, "repair", "--backup", place)
            backup.need(starts(node), "the migration")
        counts[case] = backup.count(cluster, "plant")

conclude(any(count != ROWS for count in counts.values()), f"of {ROWS} rows, by the objects that are lost, these show: {counts}")
