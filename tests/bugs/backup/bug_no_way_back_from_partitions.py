"""The level cannot fall once segments of format 3 have been written, or a database has been cut by a tag.

Kind: other
Promise: P1, P6, P7
Takes: an upgrade, and a way back from it
Shows: always
Trigger: clients overwrite, delete and read their rows while the previous release is rolled to this build, which cuts the databases by site. One lowering is abandoned, one
    is calm, and during a third each node is killed in turn. One database is idle by then, one is dropped, and one has a volume. In the control the level never rises.
Expected: no answer is wrong, and no request fails before the kills. No manifest is left above that release's level. It keeps the partitions, has every row and every figure of the rollup,
    merges the shards, verifies, takes a backup, and deletes the newer segments that were left unlisted.
Got: "this release cannot undo segments in the order of places".
Cause: nothing rewrote them. See crates/shard/src/compact/revert.rs.
"""

import contextlib
import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, previous, previous_version, product, up, wait_for
from finding import CONTROL, conclude
from network import call, query_path, read, revive, write_path
from rig import SECOND, START, count, fill_a_volume, folder, main_bucket, said, shown, start_on_empty_folders

OLD, NEW = previous(), product()
FLAGS = ["--memory=2GiB", "--grace=0s", "--flush-interval=2s", "--balance-interval=1s", "--split-above=100"]
LOWER, SITES, DEVICES = ("upgrade", "lower", "--to", previous_version()), 24, 20


def expect(holds: object, what: str) -> None:
    if not holds:
        conclude(True, f"not so: {what}")


def works(cluster: Cluster, binary: Path, *words: str | Path) -> str:
    done = shown(words, subprocess.run([binary, *words], cwd=cluster.folder, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=200))
    expect(done.returncode == 0, f"windlass {' '.join(map(str, words))} succeeds")
    return said(done)


class Client:
    """The only one of its database, so it knows every row."""

    def __init__(self, cluster: Cluster, db: str) -> None:
        self.cluster, self.db, self.chance, self.requests = cluster, db, random.Random(db), 0
        self.rows: dict[tuple[str, str, str, int], int] = {}
        self.may_fail = False

    def ask(self, method: str, path: str, body: object = None) -> str:
        deadline = time.monotonic() + 100
        while True:
            status, text = call(self.cluster, self.chance.choice(self.cluster.nodes), method, path, body, 60)
            self.requests += 1
            if status in (200, 204):
                return text
            expect(self.may_fail and time.monotonic() < deadline, f"{method} {path} succeeds (it got {status} {text})")
            time.sleep(0.05)

    def step(self) -> None:
        table, site = self.chance.choice("ab"), f"s{self.chance.randrange(SITES)}"
        rows = {(table, site, f"d{device}", self.chance.randrange(40)): self.chance.randrange(10**6) for device in range(DEVICES) for _ in range(3)}
        self.ask("POST", write_path(self.db), "\n".join(f"{t},site={s},device={d} n={n}i,v={v}i {START + n * 60 * SECOND}" for (t, s, d, n), v in rows.items()))
        self.rows |= rows
        if self.chance.random() < 0.02 and not self.may_fail:
            works(self.cluster, OLD, "delete", "--db", self.db, table, "--tag", f"site={site}", "--tag", "device=d0")
            self.rows = {key: v for key, v in self.rows.items() if key[:3] != (table, site, "d0")}
        self.check(table, site if self.chance.random() < 0.95 else None)

    def check(self, table: str, site: str | None = None) -> None:
        sql = f"SELECT site, device, n, v FROM {table}" + (f" WHERE site = '{site}'" if site else "")
        found = sorted(((table, it["site"], it["device"], it["n"]), it["v"]) for it in json.loads(self.ask("GET", query_path(self.db, sql))))
        expect(found == sorted(it for it in self.rows.items() if it[0][0] == table and site in (None, it[0][1])), f"{sql} is right in {self.db}")

    def shards(self) -> int:
        return len(read(self.cluster, self.cluster.nodes[0], self.db, "SELECT shard FROM system.shards") or [])

    def has_tags(self, tags: list[str]) -> bool:
        listed = json.loads(call(self.cluster, self.cluster.nodes[0], "GET", "/api/v3/configure/database")[1])
        return any(self.db in it.values() and it.get("partition_tags") == tags for it in listed)

    @contextlib.contextmanager
    def busy(self, may_fail: bool = False) -> Iterator[None]:
        ended, self.may_fail = threading.Event(), may_fail

        def run() -> None:
            while not ended.wait(0.01):
                self.step()

        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(run)
            try:
                yield
            finally:
                ended.set()
                running.result()
                self.may_fail = False

    def live_by_site(self) -> None:
        works(self.cluster, NEW, "database", "partition", self.db, "--by", "site")
        wait_for(f"{self.db} to be cut by site", lambda: self.has_tags(["site"]) and self.shards() > 1)
        enough = self.requests + 200
        wait_for("writes under that order", lambda: self.requests >= enough)


def newer(cluster: Cluster, of_manifests: bool) -> list[str]:
    """By their own seals, since an older release need not read all of an object."""
    bucket, found = main_bucket(cluster), []
    for key in (key for key in bucket.keys("shard/") if key.endswith("/manifest") == of_manifests):
        with contextlib.suppress(bucket.s3.exceptions.NoSuchKey):
            body = bucket.get(key)
            at = 0 if of_manifests else body.rindex(b"WLSG")
            found += [key] * (int.from_bytes(body[at + 4 : at + 6], "little") > level)
    return found


def begin_lowering(cluster: Cluster) -> None:
    status, text = call(cluster, cluster.nodes[0], "POST", f"/api/upgrade/lower?to={previous_version()}")
    expect(status == 200, f"a lowering begins ({text})")


def fill_unsplit_volume(cluster: Cluster) -> int:
    """A split would even out the segments, and let them merge."""

    def split_above(points: int) -> None:
        for node in cluster.nodes:
            node.entry["argv"] = [f"--split-above={points}" if it.startswith("--split-above") else it for it in node.entry["argv"]]
            node.restart(NEW)

    split_above(10**7)
    rows, _ = fill_a_volume(cluster, "long", main_bucket(cluster))
    split_above(100)
    return rows


def raise_and_lower(cluster: Cluster, plant: Client, others: list[Client]) -> int:
    """Returns the rows of the database with a volume."""
    with plant.busy():
        works(cluster, NEW, "upgrade", "finalize")
        plant.live_by_site()
        wait_for("a form of this release to be in use", lambda: main_bucket(cluster).keys("cluster/shards/"))
        begin_lowering(cluster)
        works(cluster, NEW, "upgrade", "lower", "--abandon")
        plant.live_by_site()
        works(cluster, NEW, *LOWER)
        expect(not newer(cluster, True), "a calm lowering leaves no newer manifest")
    works(cluster, NEW, "upgrade", "finalize")
    rows = fill_unsplit_volume(cluster)
    for other in others:
        with other.busy():
            other.live_by_site()
    works(cluster, NEW, "database", "drop", "dropped")
    with plant.busy(may_fail=True):
        plant.live_by_site()
        begin_lowering(cluster)
        for node in cluster.nodes:
            time.sleep(random.random() / 2)
            node.stop(signal.SIGKILL)
            node.start(NEW)
            revive(cluster)
        works(cluster, NEW, *LOWER)
    expect(not newer(cluster, True), "no newer manifest is left")
    works(cluster, OLD, "verify")
    works(cluster, NEW, "database", "undrop", "dropped")
    return rows


with folder() as place, up("--nodes", "3", "--store-nodes", "1", "--", *FLAGS, binary=OLD) as cluster:
    level = cluster.status()["committed_level"]
    plant, *others = clients = [Client(cluster, db) for db in ("plant", "idle", "dropped")]
    for client in clients * 10:
        client.step()
    works(cluster, OLD, "rollup", "create", "--db", "plant", "--every", "10min", "r")
    with plant.busy():
        wait_for("a split", lambda: plant.shards() > 1)
    for node in cluster.nodes:
        node.restart(NEW)
    rows = fill_unsplit_volume(cluster) if CONTROL else raise_and_lower(cluster, plant, others)
    print(f"{len(newer(cluster, False))} newer segments are unlisted")
    with plant.busy(may_fail=True):
        for node in cluster.nodes:
            node.restart(OLD)
    expect(CONTROL or plant.has_tags(["site"]), "the database is still cut by site")
    wait_for("the previous release to merge the shards", lambda: plant.shards() == 1, 100)
    start_on_empty_folders(cluster)
    for client in clients:
        client.check("a")
        client.check("b")
    expect(count(cluster, "long") == rows, "the volume's rows are there")
    values = [v for key, v in plant.rows.items() if key[0] == "a"]
    figures = read(cluster, cluster.nodes[0], "plant", "SELECT count(v) AS n, sum(v) AS v FROM r.a")
    expect(figures == [{"n": len(values), "v": sum(values)}], f"the rollup is right ({figures})")
    for words in (["verify"], ["catalog", "verify"], ["backup", place], ["verify", "--backup", place]):
        works(cluster, OLD, *words)
    wait_for("the newer segments to be deleted", lambda: not newer(cluster, False), 150)

conclude(False, f"all {sum(len(it.rows) for it in clients)} rows are right after {sum(it.requests for it in clients)} requests")
