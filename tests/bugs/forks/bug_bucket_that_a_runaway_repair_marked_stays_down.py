"""A bucket on which an earlier release's `repair --accept-loss` has run away can be neither repaired nor started.

Kind: outage
Promise: O12, "`repair` ... mends what it can"; O8, "affects only its rows"
Takes: one fault, and the older release
Shows: always
Trigger: That of bug_repair_of_lost_close_of_stream_runs_away, with the previous release as the cluster and as its first repair, which is killed at 1 GiB.
    Its nodes are then tried on that bucket, and so are this release's. In the control the restart keeps both streams.
Expected: This release's repair ends, the nodes start, every row is there, and a new one outlasts a crash.
Cause: That repair has stored the end of a closed stream's table of contents, which is no slot, in the stream's landmark and in manifests.
"""

import time

from cluster import previous, product, up
from finding import CONTROL, conclude
from forks_rig import RAN_AWAY, count, flush, kill, let_the_wal_go, main_bucket, need, put_rows, said, starts, stop, until, watched
from network import write

DATABASES = ("a", "b", "c")
FLAGS = ("--memory", "1GiB", "--grace", "0s", "--flush-interval", "2s", "--balance-interval", "1s", "--streams", "2")


def give(flag: str, value: str) -> None:
    for node in cluster.nodes:
        node.entry["argv"][node.entry["argv"].index(flag) + 1] = value


def crash() -> None:
    kill(cluster)
    for node in cluster.nodes:
        node.wipe()


with up("--nodes", "2", "--store-nodes", "1", "--", *FLAGS, binary=previous()) as cluster:
    bucket = main_bucket(cluster)
    for db in DATABASES:
        put_rows(cluster, db, 0, 100)
    need(until(lambda: "StreamId(2)" in said(cluster.command("catalog", "log")), 60), "a second stream")
    flush(cluster)
    let_the_wal_go(cluster)
    time.sleep(2)
    kept = bucket.keys("catalog/log/")[-1]
    stop(cluster)
    give("--streams", "2" if CONTROL else "1")
    need(starts(cluster), "a restart")
    need(CONTROL or until(lambda: "CloseStream" in said(cluster.command("catalog", "log")), 90), "a stream that is closed")
    crash()
    bucket.delete(*[key for key in bucket.keys("catalog/log/") if key > kept])
    need((watched(cluster, "repair", "--accept-loss")[0] == RAN_AWAY) != CONTROL, "a repair that runs away")
    for cluster.binary in (previous(), product()):
        for node in cluster.nodes:
            node.entry["argv"][0] = str(cluster.binary)
            node.start()
        until(lambda: count(cluster, "a", seconds=1) or not any(node.alive() for node in cluster.nodes), 10)
        crash()

    commands = [("repair", "--accept-loss"), ("verify",)]
    failures = [f"{words[0]} exits with {status}" for words in commands if (status := watched(cluster, *words)[0])]
    if not failures:
        # So that the new rows are read back from their slots.
        give("--flush-interval", "1h")
        need(starts(cluster), "a start after the repair")
        saved = [until(lambda db=db: write(cluster, cluster.nodes[0], db, "t v=1i 1") == 204, 30) for db in DATABASES]
        crash()
        need(starts(cluster), "a start after the crash")
        failures = [f"{db} has {rows} of 101 rows" for db in DATABASES if (rows := count(cluster, db, seconds=30)) != 101 or not all(saved)]
conclude(bool(failures), "; ".join(failures) or "the repair ends, and every row is back")
