"""Once the level has risen, the earlier release can never run the cluster again, nor check, repair or back up its bucket.

Kind: other
Promise: P3, P7
Takes: an upgrade, and a way back from it
Shows: always
Trigger: beside a writer, this build raises the level, makes a view and lowers the level, and its coordinator is killed as it does. One node
    sleeps throughout. The previous release then takes over, loses its checkpoint and its base in turn, and is backed up and restored. This build raises again.
    In the control the level never rises.
Expected: every step works, and no acknowledged row is lost.
Got: a replay stops at the raise.
Cause: crates/log/src/audit.rs, open.rs and repair/checkpoint.rs all began at entry 1.
"""

import itertools
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, Process, previous, previous_version, product, wait_for
from finding import CONTROL, conclude
from network import call, column, coordinator, read, save, write
from proxy import minio
from rig import START, flush, folder, kill, main_bucket, need, new_bucket, said, shown, small, start_on_empty_folders, stop

LAST = previous()
NEW, ENTRIES = product(), 300
os.environ["WINDLASS_BINARY"] = str(LAST)
CREATE = "CREATE VIEW newer AS SELECT v FROM t"
acknowledged, columns, ended = set(), itertools.count(), threading.Event()


def expect(holds: object, what: str) -> None:
    if not holds:
        conclude(True, f"not so: {what}")


def run(cluster: Cluster, binary: Path, *words: str | Path) -> subprocess.CompletedProcess[str]:
    return shown(words, subprocess.run([binary, *words], cwd=cluster.folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=200))


def works(cluster: Cluster, *words: str | Path, binary: Path = LAST) -> str:
    done = run(cluster, binary, *words)
    expect(done.returncode == 0, f"windlass {' '.join(map(str, words))} succeeds")
    return said(done)


def is_granted(cluster: Cluster, statement: str) -> bool:
    return call(cluster, cluster.nodes[0], "POST", "/api/v3/query_sql", {"db": "plant", "q": statement})[0] == 200


def keep_writing(cluster: Cluster) -> None:
    for number in itertools.count():
        if ended.wait(0.02):
            return
        if write(cluster, cluster.nodes[number % 3], "plant", f"t v={number}i {START + number}") == 204:
            acknowledged.add(number)


def grow(cluster: Cluster, entries: int) -> None:
    for _ in range(entries):
        save(cluster, cluster.nodes[0], "plant", f"wide c{next(columns)}=1 {START}")


def is_whole(cluster: Cluster, expected: set[int], when: str, nodes: list[Process] | None = None) -> None:
    for node in nodes or cluster.nodes:
        rows = read(cluster, node, "plant", "SELECT v FROM t", 30)
        lost = expected - set(column(rows, "v"))
        if lost:
            print(call(cluster, node, "POST", "/api/v3/query_sql", {"db": "plant", "q": "SELECT count(*) FROM t"}))
            for each in cluster.nodes:
                print(each.entry["name"], *Path(each.entry["log"]).read_text().splitlines()[-15:], sep="\n")
        expect(rows is not None, f"{when}, {node.entry['name']} answers")
        expect(not lost, f"{when}, {node.entry['name']} has all {len(expected)} rows (it lacks {len(lost)})")


def is_sound(cluster: Cluster, when: str, nodes: list[Process] | None = None) -> None:
    is_whole(cluster, set(acknowledged), when, nodes)
    checked = works(cluster, "catalog", "verify")
    expect(CONTROL or "the replay began there" in checked, f"{when}, the replay begins at the base")
    works(cluster, "verify")


def raise_and_lower(cluster: Cluster, place: Path) -> None:
    sleeper, level = cluster.nodes[-1], cluster.status()["committed_level"]
    sleeper.send(signal.SIGSTOP)
    wait_for("the sleeper's eviction", lambda: len(cluster.status()["nodes"]) == 3)
    for node in cluster.nodes[:3]:
        node.restart(NEW)
    works(cluster, "upgrade", "finalize", binary=NEW)
    need(is_granted(cluster, CREATE), "a view")
    grow(cluster, ENTRIES)
    works(cluster, "backup", place, binary=NEW)
    expect("run a newer release" in said(run(cluster, LAST, "catalog", "verify")), "the previous release is kept out above its level")
    doomed = coordinator(cluster)
    asked = next(node for node in cluster.nodes if node is not doomed)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(call, cluster, asked, "POST", f"/api/upgrade/lower?to={previous_version()}", None, 40)
        wait_for("the lowering", lambda: f'"committed_level":{level},' in call(cluster, asked, "GET", "/api/cluster")[1])
        doomed.stop(signal.SIGKILL)
    doomed.start(NEW)
    wait_for("the killed node", doomed.ready)
    works(cluster, "upgrade", "lower", "--to", previous_version(), binary=NEW)
    # The previous release adds to no backup that ends above its level.
    works(cluster, "backup", place, binary=NEW)
    expect("base        of entry" in works(cluster, "catalog", "verify", binary=NEW), "this build finds the base equal to the whole log")
    sleeper.send(signal.SIGCONT)
    wait_for("the sleeper's return", lambda: len(cluster.status()["nodes"]) == 4 or not sleeper.alive())
    expect(sleeper.alive(), "a node that slept across the raise and the lowering joins again")
    for node in cluster.nodes[:3]:
        node.restart(LAST)


with minio() as gateway, folder() as places:
    place = places / "backup"
    with small("--grace", "0s", nodes=4) as cluster:
        bucket, writer = main_bucket(cluster), threading.Thread(target=keep_writing, args=[cluster], daemon=True)
        writer.start()
        grow(cluster, 10)
        flush(cluster)
        works(cluster, "backup", place)
        if not CONTROL:
            raise_and_lower(cluster, place)
        is_sound(cluster, "after the way back")

        packs = len(bucket.keys("catalog/history/"))
        grow(cluster, 2 * ENTRIES)
        wait_for("packs of the log", lambda: len(bucket.keys("catalog/history/")) >= packs + 3, 90)
        kill(cluster)
        bucket.delete(*bucket.keys("catalog/checkpoint/"))
        start_on_empty_folders(cluster)
        is_sound(cluster, "without a checkpoint")

        grow(cluster, ENTRIES // 2)
        bucket.delete(*bucket.keys("catalog/base/"))
        wait_for("a new base", lambda: CONTROL or "catalog/base/root" in bucket.keys("catalog/base/"))
        kill(cluster)
        for key in bucket.keys("catalog/checkpoint/packs/"):
            bucket.flip(key)
        # Two nodes of 0.8.1 can each wait a minute for the other to mend it. So one has to by itself, before the others start.
        for starting in (cluster.nodes[:1], cluster.nodes[1:]):
            for node in starting:
                node.wipe()
                node.start()
            wait_for("the nodes", lambda: all(node.ready() for node in starting))
            is_sound(cluster, "with a new base and a damaged checkpoint", [*dict.fromkeys([cluster.nodes[0], *starting])])

        ended.set()
        writer.join()
        flush(cluster)
        stop(cluster)
        works(cluster, "backup", place)
        works(cluster, "verify", "--backup", place)
        bucket.delete(bucket.segments()[-1], bucket.keys("catalog/history/")[1], *bucket.keys("catalog/base/"))
        works(cluster, "repair", "--backup", place)
        start_on_empty_folders(cluster)
        is_sound(cluster, "after a repair")
        copy = new_bucket(gateway)
        works(cluster, "restore", place, *copy.flags())

    with small("--grace", "0s", nodes=4, store=copy) as cluster:
        is_sound(cluster, "after a restore")
        for node in cluster.nodes:
            node.restart(NEW)
        expect(CONTROL or is_granted(cluster, "SELECT * FROM newer"), "the view is kept")
        level = cluster.status()["committed_level"]
        works(cluster, "upgrade", "finalize", binary=NEW)
        expect(cluster.status()["committed_level"] > level, "the level rises again")
        works(cluster, "catalog", "verify", binary=NEW)
        is_whole(cluster, acknowledged, "after the second raise")

conclude(False, f"every step worked, and all {len(acknowledged)} acknowledged rows are there")
