"""A backup leaves out the manifest of a split shard that it could not read and exits with 0, and the restored database stops answering once its shards merge.

Kind: loss
Promise: O1, O4
Takes: ordinary fault
Shows: always; 0.5.0 holds
Trigger: a shard splits, and one of its children splits again. During the backup the store answers 503 for that child's sealed manifest, which is
    intact. The backup is restored, and the idle shards merge by themselves. In the control the store gives the manifest.
Expected: the backup names the object and exits with 1, or else the restored cluster keeps answering.
Got: backup, restore and verify exit with 0. After the merge every query of the database fails for want of that manifest, and no backup has it.
Cause: crates/shard/src/audit/needs.rs, `needs` counts an ancestor's manifest only for a shard that has none of its own. But `inherit` in
    crates/shard/src/claim.rs reads all ancestors of a merged shard from the newest down to its oldest parent, also those that were split long ago.
Siblings: if that manifest rots, the next backup deletes its own intact copy, from which `repair --backup` would have mended it after the merge.
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from network import save
from proxy import BUCKET, GATEWAY_503, Request, minio
from rig import START, Bucket, ask, command, flush, folder, need, new_bucket, small, stop, tool

FLAGS = ("--grace", "0s", "--threads", "2", "--split-above", "1000", "--balance-interval", "1s")


def shards(cluster) -> set[int]:
    return {row["shard"] for row in ask(cluster, "plant", "SELECT * FROM system.shards") or []}


def load_until_a_split(cluster, table: str) -> set[int]:
    """Returns the shards that were split."""
    before = shards(cluster)
    for batch in range(300):
        save(cluster, cluster.nodes[0], "plant", "\n".join(f"{table},id=d{n % 500} v=1 {START + batch * 20 + n // 500}" for n in range(10_000)))
        time.sleep(0.1)
        if (now := shards(cluster)) and before - now:
            return before - now
    need(False, "a split")


def rows(cluster) -> int | None:
    answer = ask(cluster, "plant", "SELECT count(v) AS n FROM t")
    return answer and answer[0]["n"]


with minio() as gateway, folder() as place:
    with small(*FLAGS, store=Bucket(gateway.url, gateway.access_key, gateway.secret_key, BUCKET), nodes=2) as cluster:
        save(cluster, cluster.nodes[0], "plant", f"t,id=first v=1 {START}")
        load_until_a_split(cluster, "t")
        # A row in each child, so that its heirs have a segment of its.
        save(cluster, cluster.nodes[0], "plant", "\n".join(f"t,id=d{n} v=1 {START - 1}" for n in range(500)))
        flush(cluster)
        key = f"shard/1/{max(load_until_a_split(cluster, 'u'))}/manifest"
        flush(cluster)
        written = rows(cluster)
        time.sleep(2)
        stop(cluster)
        gateway.rule = lambda request: GATEWAY_503 if request.key == key and not CONTROL else request.forward()
        status = command(cluster, "backup", place).returncode
        gateway.rule = Request.forward
    if status != 0:
        need(not CONTROL, "the backup")
        conclude(False, f"the backup exited with {status}")
    copy = new_bucket(gateway)
    need(tool("restore", place, *copy.flags()).returncode == 0, "the restore")
    verified = tool("verify", *copy.flags()).returncode
    with small(*FLAGS, store=copy, nodes=2) as cluster:
        wait_for("the restored rows", lambda: rows(cluster) == written)
        before = shards(cluster)
        wait_for("a merge", lambda: len(shards(cluster)) < len(before), 90)
        time.sleep(3)
        found = rows(cluster)
conclude(found != written, f"the backup exited with 0 and verify with {verified}; after the merge a query gives {found} of {written} rows")
