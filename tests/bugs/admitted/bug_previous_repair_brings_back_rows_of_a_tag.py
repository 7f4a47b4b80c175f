"""After `delete --has-tag` and a lowering, the previous release's `repair` takes the deleted rows from a backup that is older than the raise.

Kind: leak
Promise: for a lost segment that is newer than the backup, a repair takes each backed-up point that was not deleted since (docs/operate/damage.md)
Takes: a way back, one lost object, and a backup from before the upgrade
Shows: always
Trigger: Some rows have the tag `msg`. They are backed up, and deleted at the higher level. The store loses the segment of the others, and the previous
    release repairs that with `--accept-loss`. In the control this release does.
Expected: The 50 others, and only those. The previous release may refuse, if this release's repair then brings them back.
Cause: Release 0.8.1 reads retired deletes from the log, and takes "any value" for a value that no tag has.
"""

from cluster import previous, previous_version, product, up
from finding import CONTROL, conclude
from network import save
from rig import (
    SECOND,
    START,
    await_retirement,
    command,
    count,
    flush,
    folder,
    let_the_wal_go,
    listed,
    main_bucket,
    must,
    need,
    start_on_empty_folders,
    stop,
    until,
)

OLD, NEW = previous(), product()
with folder() as place, up("--nodes", "1", "--store-nodes", "1", "--", "--grace=0s", "--flush-interval=2s", "--undo-window=0s", binary=OLD) as cluster:
    bucket, lines = main_bucket(cluster), (f"t,id=d{n}{f',msg=m{n}' * (n % 2)} kw=1i {START + n * SECOND}" for n in range(100))
    save(cluster, cluster.nodes[0], "plant", "\n".join(lines))
    flush(cluster)
    let_the_wal_go(cluster)
    must(cluster, "backup", place)
    cluster.binary = NEW
    cluster.nodes[0].restart(NEW)
    must(cluster, "upgrade", "finalize")
    must(cluster, "delete", "--db", "plant", "t", "--has-tag", "msg")
    await_retirement(cluster)
    must(cluster, "upgrade", "lower", "--to", previous_version())
    need(count(cluster, "plant") == 50, "the rows with the tag to be deleted")
    lost = listed(cluster, "plant")
    cluster.nodes[0].restart(OLD)
    stop(cluster)
    bucket.delete(*lost)
    cluster.binary = NEW if CONTROL else OLD
    if (first := command(cluster, "repair", "--backup", place, "--accept-loss")).returncode:
        need(not CONTROL and "malformed bytes" in first.stderr, "a repair that ends, or stops at the lowering's record")
        cluster.binary = NEW
        must(cluster, "repair", "--backup", place, "--accept-loss")
        cluster.binary = OLD
    start_on_empty_folders(cluster)
    until(lambda: count(cluster, "plant") == 50, 5)
    after = count(cluster, "plant")
conclude(after != 50, f"50 rows were left, and after the repair there are {after}")
