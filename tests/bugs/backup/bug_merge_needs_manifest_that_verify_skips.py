"""A database that `verify` calls sound stops answering when its shards merge, if the manifest of a shard that was split long ago has rotted.

Kind: outage
Promise: O9, O11
Takes: damaged object
Shows: always, also on 0.5.0
Trigger: a shard splits, and one of its children splits again. That child's sealed manifest rots once its heirs have their own. The idle shards then
    merge by themselves. In the control the manifest stays intact.
Expected: the merged shard starts from its parents' manifests, which are intact and list all its rows. Or else `verify` names the object beforehand.
Got: `verify` exits with 0. After the merge every query of the database fails for that manifest.
Cause: crates/shard/src/claim.rs, `inherit` reads all ancestors from the newest down to the oldest parent, and fails on one that is no parent.
    `Census::read` in crates/shard/src/audit/census.rs looks at no ancestor of a shard that has a manifest.
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from network import save
from rig import START, ask, command, flush, main_bucket, need, small, stop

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


with small(*FLAGS, nodes=2) as cluster:
    save(cluster, cluster.nodes[0], "plant", f"t,id=first v=1 {START}")
    load_until_a_split(cluster, "t")
    # A row in each child, so that its heirs have a segment of its.
    save(cluster, cluster.nodes[0], "plant", "\n".join(f"t,id=d{n} v=1 {START - 1}" for n in range(500)))
    flush(cluster)
    key = f"shard/1/{max(load_until_a_split(cluster, 'u'))}/manifest"
    flush(cluster)
    written = rows(cluster)
    need(written, "the rows")
    # The shards' meters then start from zero, so that all of them merge soon.
    stop(cluster)
    if not CONTROL:
        main_bucket(cluster).flip(key)
    verified = command(cluster, "verify").returncode
    for node in cluster.nodes:
        node.start()
    wait_for("the nodes", lambda: all(node.ready() for node in cluster.nodes))
    wait_for("the rows", lambda: rows(cluster) == written)
    wait_for("the merge", lambda: len(shards(cluster)) == 1, 70)
    time.sleep(3)
    found = rows(cluster)
conclude(verified == 0 and found != written, f"verify exited with {verified}; after the merge a query gives {found} of {written} rows")
