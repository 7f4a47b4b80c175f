"""Nodes start on a log that has lost a merge of shards, and no repair makes the database readable again.

Kind: loss
Promise: O42; O8, "Damage costs only what it holds"; O12
Takes: a lost end of the log, and no backup
Shows: always
Trigger: A database with a rollup splits, and its shards merge again. Some rows are overwritten, and the segments are merged. The store loses the entries from
    before the merge of shards on. The nodes are started, and the bucket is repaired with `--accept-loss`. In the control nothing is lost.
Cause: as for lost_split_cannot_be_given_up.
Siblings: nodes_start_on_log_that_lost_a_split
"""

from cluster import up
from finding import CONTROL, conclude
from network import save
from rig import SPLITTING, START, ask, command, compact, flush, kill, main_bucket, must, need, shards, split, starts, stop, until

QUERIES = ("SELECT count(*) AS n, sum(v) AS v FROM t WHERE v > 0", "SELECT date_bin('10 minutes', time) AS at, sum(v) AS v FROM t GROUP BY 1")

with up("--nodes", "2", "--store-nodes", "1", "--", *SPLITTING, "--flush-interval", "2s") as cluster:
    bucket, node = main_bucket(cluster), cluster.nodes[0]
    save(cluster, node, "plant", f"t,id=first v=1i {START}")
    must(cluster, "rollup", "create", "--db", "plant", "ten", "--every", "10min")
    split(cluster, "plant")
    flush(cluster)
    parents = shards(cluster, "plant")
    stop(cluster)
    kept = bucket.keys("catalog/log/")[-1]
    need(starts(cluster) and until(lambda: 0 < len(shards(cluster, "plant")) < len(parents), 120), "a merge")
    save(cluster, node, "plant", "\n".join(f"t,id=d{n} v=7i {START}" for n in range(500)))
    compact(cluster)
    before = [ask(cluster, "plant", query) for query in QUERIES]
    need(all(before) and until(lambda: not bucket.slots(), 60), "the WAL to be trimmed")
    kill(cluster)
    for it in cluster.nodes:
        it.wipe()
    bucket.delete(*[key for key in bucket.keys("catalog/log/") if key > kept and not CONTROL])
    starts(cluster)
    kill(cluster)
    repair = command(cluster, "repair", "--accept-loss").returncode
    after = [ask(cluster, "plant", query, 20) for query in QUERIES] if starts(cluster) else None
    verified = command(cluster, "verify").returncode
conclude(after != before or verified != 0, f"repair exits with {repair} and verify with {verified}; {before} became {after}")
