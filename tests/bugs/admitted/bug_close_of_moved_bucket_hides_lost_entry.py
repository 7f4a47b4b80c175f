"""The last backup of a move writes its evictions in the place of a lost entry. The bucket then passes for sound, and one table's rows show in another.

Kind: loss
Promise: O42, "No node starts on a log that ends before an entry under which a slot, batch, manifest or segment was written"; O7; P2
Takes: a crash and a lost end of the log, during a move away from that store
Trigger: A move is prepared. A write makes a table, the node is killed, and the store loses that entry, which `verify` reports. Steps 3 and 4 follow, and a
    write makes another table. In the control no move is prepared, and the same backup reports the loss.
Cause: `close` in src/backup/moving.rs opens the log and appends an entry without the check that a start makes (`newest_stamp` and `newest_entry` in
    crates/cluster/src/admission.rs), and before the backup has checked anything. That entry gets the number which the slot names, so the table's ID is given
    out again.
Releases: 0.8.0 reports the loss, since its backup writes no entry.
Siblings: By reading, a lost order that only the landmark names is undone likewise, and another backup that has the lost entry no longer fits.
"""

import time

from finding import CONTROL, conclude
from proxy import minio
from rig import count, folder, kill, main_bucket, need, new_bucket, put_rows, small, starts, tool

with minio() as gateway, small("--grace", "0s") as cluster, folder() as place:
    old, new, (node,) = main_bucket(cluster), new_bucket(gateway), cluster.nodes
    put_rows(cluster, "plant", 0, 10)
    need(not tool("backup", place, *old.flags()).returncode, "a backup")
    need(CONTROL or not tool("restore", place, *new.flags(), "--prepare").returncode, "step 1")
    time.sleep(7)
    kept = old.keys("catalog/log/")[-1]
    put_rows(cluster, "plant", 0, 10, "wages")
    kill(cluster)
    old.delete(*[key for key in old.keys("catalog/log/") if key > kept])
    need(tool("verify", *old.flags()).returncode, "a loss that shows")
    if tool("backup", place, *old.flags()).returncode or tool("restore", place, *new.flags()).returncode or tool("verify", *new.flags()).returncode:
        conclude(False, "the loss is reported")
    argv = node.entry["argv"]
    argv[argv.index("--store") + 1], argv[argv.index("--store-bucket") + 1] = new.url, new.name
    node.entry["env"] |= {"WINDLASS_STORE_ACCESS_KEY": new.access_key, "WINDLASS_STORE_SECRET_KEY": new.secret_key}
    need(starts(cluster), "a start on the new store")
    put_rows(cluster, "plant", 100, 1, "meter")
    rows = count(cluster, "plant", "meter")
conclude(rows != 1, f"the move and verify succeed, and a new table to which one row was written shows {rows}")
