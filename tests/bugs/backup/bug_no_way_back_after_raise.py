"""Once the level has risen, the earlier release can never run the cluster again, nor check, repair or back up its bucket.

Kind: other
Promise: P3, P7
Takes: an upgrade, and a way back from it
Shows: always
Trigger: beside a writer, this build raises the level, writes a record of its own and lowers the level, and its coordinator is killed as it does. One node
    sleeps throughout. 0.7.0 then takes over, loses its checkpoint and its base in turn, and is backed up and restored. This build raises again.
    In the control the level never rises.
Expected: every step works, no acknowledged row is lost, and 0.6.0 stops without touching the bucket.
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

from cluster import Cluster, product, wait_for
from finding import CONTROL, conclude
from network import call, column, coordinator, read, save, write
from proxy import minio
from rig import START, flush, folder, kill, main_bucket, need, new_bucket, said, shown, small, start_on_empty_folders, stop

LAST, EARLIER = (Path(os.environ[f"WINDLASS_{name}_BINARY"]) for name in ("0_7", "0_6"))
NEW, ENTRIES = product(), 300
os.environ["WINDLASS_BINARY"] = str(LAST)
CREATE, DROP = "CREATE VIEW newer AS SELECT v FROM t", "DROP VIEW newer"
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


def is_whole(cluster: Cluster, expected: set[int], when: str) -> None:
    for node in cluster.nodes:
        lost = expected - set(column(read(cluster, node, "plant", "SELECT v FROM t"), "v"))
        expect(not lost, f"{when}, {node.entry['name']} has all {len(expected)} rows (it lacks {len(lost)})")


def is_sound(cluster: Cluster, when: str) -> None:
    is_whole(cluster, set(acknowledged), when)
    checked = works(cluster, "catalog", "verify")
    expect(CONTROL or "the replay began there" in checked, f"{when}, the replay begins at the base")
    works(cluster, "verify")


def raise_and_lower(cluster: Cluster, place: Path) -> None:
    sleeper = cluster.nodes[-1]
    sleeper.send(signal.SIGSTOP)
    wait_for("the sleeper's eviction", lambda: len(cluster.status()["nodes"]) == 3)
    for node in cluster.nodes[:3]:
        node.restart(NEW)
    works(cluster, "upgrade", "finalize", "--to", "83", binary=NEW)
    need(is_granted(cluster, CREATE), "the newer record")
    grow(cluster, ENTRIES)
    works(cluster, "backup", place, binary=NEW)
    expect("level 83" in said(run(cluster, LAST, "catalog", "verify")), "0.7.0 is kept out above its level")
    expect("'plant' has a view 'newer'" in said(run(cluster, NEW, "upgrade", "lower", "--to", "0.7.0")), "a lowering names what is in its way")
    need(is_granted(cluster, DROP), "the newer record's removal")
    doomed = coordinator(cluster)
    asked = next(node for node in cluster.nodes if node is not doomed)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(call, cluster, asked, "POST", "/api/upgrade/lower?to=0.7.0", None, 40)
        wait_for("the lowering", lambda: '"committed_level":67' in call(cluster, asked, "GET", "/api/cluster")[1])
        doomed.stop(signal.SIGKILL)
    doomed.start(NEW)
    wait_for("the killed node", doomed.ready)
    works(cluster, "upgrade", "lower", "--to", "0.7.0", binary=NEW)
    expect("base        of entry" in works(cluster, "catalog", "verify", binary=NEW), "this build finds the base equal to the whole log")
    sleeper.send(signal.SIGCONT)
    wait_for("the sleeper's return", lambda: len(cluster.status()["nodes"]) == 4 or not sleeper.alive())
    expect(sleeper.alive(), "a node that slept across the raise and the lowering joins again")
    for node in cluster.nodes[:3]:
        node.restart(LAST)


def keeps_earlier_release_out(cluster: Cluster, place: Path) -> None:
    bucket, node = main_bucket(cluster), cluster.nodes[0]
    before = bucket.sizes()
    for words in (["catalog", "verify"], ["verify"], ["repair", "--accept-loss"], ["backup", place]):
        done = run(cluster, EARLIER, *words)
        expect(done.returncode != 0 and "run a newer release" in said(done), f"0.6.0 refuses to {words[0]}")
    node.start(EARLIER)
    wait_for("0.6.0 to exit or join", lambda: not node.alive() or node.ready())
    expect(not node.alive() and bucket.sizes() == before, "0.6.0 exits, and has changed nothing")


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
        if not CONTROL:
            keeps_earlier_release_out(cluster, places / "other")
        bucket.delete(*bucket.keys("catalog/checkpoint/"))
        start_on_empty_folders(cluster)
        is_sound(cluster, "without a checkpoint")

        grow(cluster, ENTRIES // 2)
        bucket.delete(*bucket.keys("catalog/base/"))
        wait_for("a new base", lambda: CONTROL or "catalog/base/root" in bucket.keys("catalog/base/"))
        kill(cluster)
        for key in bucket.keys("catalog/checkpoint/packs/"):
            bucket.flip(key)
        start_on_empty_folders(cluster)
        is_sound(cluster, "with a new base and a damaged checkpoint")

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
        works(cluster, "upgrade", "finalize", binary=NEW)
        expect(is_granted(cluster, CREATE), "the level rises again")
        works(cluster, "catalog", "verify", binary=NEW)
        is_whole(cluster, acknowledged, "after the second raise")

conclude(False, f"every step worked, and all {len(acknowledged)} acknowledged rows are there")
