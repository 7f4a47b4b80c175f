"""One foreign object under `catalog/`, such as a tool's `.keep`, makes every backup fail, while `verify` and `repair` call the bucket sound.

Kind: outage
Promise: O1, O2
Takes: operator's slip
Shows: always
Trigger: an empty `catalog/.keep` is put in the bucket, as sync tools and file browsers do. In the control it is `shard/.keep`.
Expected: as in 0.5.0, the backup succeeds and restores. Nodes, `verify` and `repair` all pass over the key.
Got: status 1, "catalog/.keep: the object is not of the expected kind ... Repair the bucket and run this again", which changes nothing. The last backup
    stays in force. One in a new place has a gap, so its restore leaves the bucket closed.
Cause: crates/shard/src/audit/needs.rs:72. `fault_in` wants a seal on every key under `catalog/`, not only on entries, their packs and the root.
Siblings: `catalog/log/.keep`, and the `catalog/log_$folder$` of Hadoop's tools.
"""

from finding import CONTROL, conclude
from rig import command, folder, main_bucket, must, put_rows, small

with small() as cluster, folder() as place:
    put_rows(cluster, "plant", 0, 100)
    must(cluster, "backup", place)
    main_bucket(cluster).put("shard/.keep" if CONTROL else "catalog/.keep", b"")
    put_rows(cluster, "plant", 100, 100)
    must(cluster, "repair")
    status = command(cluster, "backup", place).returncode
conclude(status != 0, f"the backup of a bucket that repair calls sound exited with {status}")
