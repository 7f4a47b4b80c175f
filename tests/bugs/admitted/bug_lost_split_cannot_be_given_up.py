"""Without a backup, no repair gives up entries that split a shard or opened a stream, and the database's intact rows stay out of reach.

Kind: loss
Promise: O8, "Damage costs only what it holds"; O12; O42; P1 for the writes after the repair
Takes: a lost end of the log, and no backup
Shows: always
Trigger: The store loses the entries from before one of these on: (1) a split; (2) the same, and an heir's manifest is damaged; (3) the same, and the parent's
    is; (4) a new order by a tag; (5) a second stream. Each was followed by an overwrite and a merge of segments. After `repair --accept-loss`, the same
    change is made again, so that its IDs are given out again, and the nodes crash. In the control nothing is lost.
Cause: `obstacle` in crates/shard/src/audit/lost_end.rs refused in these cases.
Siblings: nodes_start_on_log_that_lost_a_split and lost_opening_of_stream_loses_later_writes, whose refusals this lifts.
"""

import time

from cluster import Cluster, up
from finding import CONTROL, conclude
from network import save
from rig import SPLITTING, ask, command, compact, flush, kill, let_the_wal_go, main_bucket, must, need, said, split, starts, stop, until

SUMS = "SELECT count(*) AS n, sum(v) AS v FROM t"


def change(cluster: Cluster, case: str) -> None:
    if case == "stream":
        stop(cluster)
        for node in cluster.nodes:
            node.entry["argv"][node.entry["argv"].index("--streams") + 1] = "2"
        need(starts(cluster), "a restart")
    if case == "order":
        must(cluster, "database", "partition", "plant", "--by", "id")
    split(cluster, "plant")
    if case == "order":
        need(until(lambda: "Repartition" in said(cluster.command("catalog", "log")), 60), "a new order")
    time.sleep(3)


def failure(case: str) -> str | None:
    flags = (*SPLITTING, "--flush-interval", "2s", *(("--streams", "1") if case == "stream" else ()))
    with up("--nodes", "2", "--store-nodes", "1", "--", *flags) as cluster:
        bucket, node = main_bucket(cluster), cluster.nodes[0]

        def set_all(value: int, at: int) -> None:
            save(cluster, node, "plant", "\n".join(f"t,id=d{n} v={value}i {at}" for n in range(500)))

        set_all(1, 1)
        set_all(1, 2)
        flush(cluster)
        let_the_wal_go(cluster)
        time.sleep(2)
        kept = bucket.keys("catalog/log/")[-1]
        change(cluster, case)
        set_all(7, 2)
        flush(cluster)
        compact(cluster)
        before = ask(cluster, "plant", SUMS)
        need(before and until(lambda: not bucket.slots(), 60), "the WAL to be trimmed")
        kill(cluster)
        for it in cluster.nodes:
            it.wipe()
        if not CONTROL:
            bucket.delete(*[key for key in bucket.keys("catalog/log/") if key > kept])
            if case in ("heir", "parent"):
                bucket.flip(sorted(bucket.manifests(), key=lambda key: int(key.split("/")[2]))[-1 if case == "heir" else 0])
        if command(cluster, "repair", "--accept-loss").returncode or not starts(cluster):
            return f"{case}: the repair or the start is refused"
        if (after := ask(cluster, "plant", SUMS, 30)) != before:
            return f"{case}: {before} became {after}"
        set_all(9, 1)
        change(cluster, case)
        set_all(5, 3)
        kill(cluster)
        need(starts(cluster), "a restart")
        early = ask(cluster, "plant", f"{SUMS} WHERE time < '1971-01-01'", 30)
        if early != [{"n": 1500, "v": 500 * 21}] or command(cluster, "verify").returncode:
            return f"{case}: the later writes give {early}, or verify fails"
    return None


failures = [it for it in map(failure, ("split", "heir", "parent", "order", "stream")) if it]
conclude(bool(failures), "; ".join(failures) or "every row is back")
