"""After an `undelete` of a delete that is not retired yet, a repair of the lost segment gives those rows up, though the backup has them.

Kind: loss
Promise: O40, `--backup --accept-loss` "takes each backed-up point that was not deleted since"; O8
Takes: a lost object
Trigger: A backup has 100 rows. 60 are deleted by mistake, `undelete` brings them back at once, and the shard is compacted. The node is killed before the
    deletion is retired, and the merged segment is lost. In the control the 60 rows are only written again.
Cause: `erasing` in crates/shard/src/audit/backed_up.rs applies all of the catalog's pending deletes to the backup's segments. Only the retired ones are
    checked for having been taken back.
Releases: 0.8.0 gives the same 40 rows.
Siblings: recovery/repair_takes_undone_delete_for_done, where the delete is retired; undone_delete_takes_rows_of_sealed_slot.
"""

from finding import CONTROL, conclude
from rig import compact, count, flush, folder, kill, let_the_wal_go, listed, main_bucket, must, need, put_rows, said, small, starts

with small("--grace", "0s") as cluster, folder() as place:
    put_rows(cluster, "plant", 0, 100)
    flush(cluster)
    let_the_wal_go(cluster)
    must(cluster, "backup", place)
    if CONTROL:
        put_rows(cluster, "plant", 0, 60)
    else:
        must(cluster, "delete", "--db", "plant", "t", "--stop", "2024-01-01T00:01:00Z")
        must(cluster, "undelete", "--db", "plant", "t")
    flush(cluster)
    compact(cluster)
    lost = listed(cluster, "plant")
    need(count(cluster, "plant") == 100 and not any((place / "objects" / key).exists() for key in lost), "all rows, in new segments")
    need("RetireDeletes" not in said(cluster.command("catalog", "log")), "a delete that is not retired yet")
    kill(cluster)
    cluster.nodes[0].wipe()
    main_bucket(cluster).delete(*lost)
    must(cluster, "repair", "--backup", place, "--accept-loss")
    need(starts(cluster), "a start")
    rows = count(cluster, "plant")
conclude(rows != 100, f"{rows} of the backup's 100 rows show after the repair")
