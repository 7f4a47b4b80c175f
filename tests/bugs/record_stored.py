#!/usr/bin/env python3
"""Records the archives in tests/stored with the binaries of past releases. Needs a network namespace of its own.

    tests/own-network tests/bugs/record_stored.py backup-0.6.0

Each release's binary is $RELEASES/VERSION/windlass if that is set, and is otherwise built by tools/check/upgrades.py.
"""

from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
import sys
import tarfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import store_losses
from cluster import Cluster, up, wait_for
from network import call, read, save
from rigs import rig_of
from stored import ARCHIVES, backup, starts

need, put_rows, flush, kill, main_bucket = backup.need, backup.put_rows, backup.flush, backup.kill, backup.main_bucket
DATABASES = [f"plant{number}" for number in range(8)]
# The last release that runs below level 67.
LAST_BELOW_STREAMS = "0.6.0"


def binary(version: str) -> Path:
    if "RELEASES" in os.environ:
        return Path(os.environ["RELEASES"], version, "windlass")
    return Path(subprocess.check_output([ARCHIVES.parents[1] / "tools/check/upgrades.py", "--binary", version], text=True).strip())


@contextlib.contextmanager
def founded_by(version: str, nodes: int = 1, flush_interval: str = "1h") -> Iterator[Cluster]:
    with up("--nodes", str(nodes), "--store-nodes", "1", "--", "--grace", "0s", "--flush-interval", flush_interval, binary=binary(version)) as cluster:
        yield cluster


def hold_and_upgrade(cluster: Cluster) -> None:
    backup.must(cluster, "upgrade", "hold")
    cluster.binary = binary(LAST_BELOW_STREAMS)
    for node in cluster.nodes:
        node.entry["argv"][0] = str(cluster.binary)
        node.restart()


@contextlib.contextmanager
def at_level_32(flush_interval: str = "1h") -> Iterator[Cluster]:
    with founded_by("0.3.0", flush_interval=flush_interval) as cluster:
        hold_and_upgrade(cluster)
        yield cluster


def last_entry(cluster: Cluster) -> str:
    return main_bucket(cluster).keys("catalog/log/")[-1]


def pack(folder: Path, *parts: str, **notes: Any) -> None:
    def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo:
        entry.uid, entry.gid, entry.uname, entry.gname, entry.mtime = 0, 0, "", "", int(entry.mtime)
        return entry

    (folder / "notes.json").write_text(json.dumps(notes))
    with tarfile.open(ARCHIVES / f"{sys.argv[1]}.tar.gz", "w:gz") as archive:
        for part in (*parts, "notes.json"):
            archive.add(folder / part, part, filter=anonymous)


def kill_and_pack(cluster: Cluster, *parts: str, **notes: Any) -> None:
    for node in filter(lambda node: node.alive(), cluster.nodes):
        node.send(signal.SIGSTOP)
    kill(cluster)
    bucket = main_bucket(cluster)
    for key in bucket.keys():
        path = cluster.folder / "objects" / key
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(bucket.get(key))
    pack(cluster.folder, "objects", *parts, **notes)


def write_round(cluster: Cluster, number: int, databases: list[str] = DATABASES) -> None:
    """Every kind of value, in a new column too. It overwrites half of the round before."""
    for turn, db in enumerate(databases):
        for second in range(number * 2, number * 2 + 4):
            n = number * 1000 + turn * 10 + second
            fields = f'kw={n}.5,starts={-n}i,wh={n}u,brake={n % 2 == 0},state="s\\"{n}",new{number}={n}i'
            lines = "\n".join(f"turbine,id=WT{id} {fields} {backup.START + second * backup.SECOND}" for id in range(2))
            save(cluster, cluster.nodes[(turn + second) % len(cluster.nodes)], db, lines)


def answers(cluster: Cluster, rounds: int) -> list[dict[str, Any]]:
    sql = "SELECT * FROM turbine ORDER BY id, time"
    found = [{"database": db, "sql": sql, "rows": read(cluster, cluster.nodes[0], db, sql)} for db in DATABASES]
    need(all(len(it["rows"]) == 4 * (rounds + 1) for it in found), "every row")
    return found


@contextlib.contextmanager
def half_upgraded(version: str) -> Iterator[Cluster]:
    """Four nodes at the level of `version`. Both releases have flushed rows, and the last round is not flushed."""
    with founded_by(version, nodes=4) as cluster:
        write_round(cluster, 0)
        flush(cluster)
        write_round(cluster, 1)
        hold_and_upgrade(cluster)
        write_round(cluster, 2)
        flush(cluster)
        write_round(cluster, 3)
        yield cluster


def switched(cluster: Cluster) -> int:
    """How many shards the catalog has sent to a stream."""
    return cluster.command("catalog", "log").stdout.count("RouteShard")


def finalize(cluster: Cluster) -> None:
    need(call(cluster, cluster.nodes[0], "POST", "/api/upgrade/finalize")[0] == 200, "the raise")


def held(version: str) -> None:
    with half_upgraded(version) as cluster:
        kill_and_pack(cluster, answers=answers(cluster, 4))


def amid_the_switch() -> None:
    with half_upgraded("0.3.0") as cluster:
        found = answers(cluster, 4)
        finalize(cluster)
        # Owners switch 0.3 s apart.
        time.sleep(0.45)
        kill_and_pack(cluster, answers=found)
        need(0 < switched(cluster) < len(DATABASES), f"{switched(cluster)} shards have switched")


def idle_after_the_switch() -> None:
    with half_upgraded("0.3.0") as cluster:
        finalize(cluster)
        wait_for("the switch", lambda: switched(cluster) >= len(DATABASES))
        # The other half have rows in an owner's WAL alone.
        write_round(cluster, 2, DATABASES[::2])
        kill_and_pack(cluster, answers=answers(cluster, 4))


def backup_by(version: str) -> None:
    """Of a running cluster with unflushed rows."""
    with founded_by(version, nodes=2) as cluster:
        write_round(cluster, 0)
        flush(cluster)
        write_round(cluster, 1)
        backup.must(cluster, "backup", cluster.folder / "backup", *main_bucket(cluster).flags())
        pack(cluster.folder, "backup", answers=answers(cluster, 2))


def tenants() -> None:
    with founded_by("0.3.0") as cluster:
        for bucket, line in ("plant", "m v=1i 1"), ("plant/autogen", "m v=2i 2"), ("plant", "n,s=a v=1 1"), ("plant/autogen", "n,s=b v=10 2"):
            need(call(cluster, cluster.nodes[0], "POST", f"/api/v2/write?bucket={bucket}", line)[0] == 204, "a write")
        save(cluster, cluster.nodes[0], "farm", "m v=111i 1")
        token = cluster.command("token", "create", "departed", "--read", "farm").stdout.strip()
        backup.stop(cluster)
        kill_and_pack(cluster, token=token)


def backed_up() -> None:
    with founded_by("0.3.0") as cluster:
        put_rows(cluster, "plant", 0, 1000)
        backup.stop(cluster)
        backup.must(cluster, "backup", cluster.folder / "backup", *main_bucket(cluster).flags())
        kill_and_pack(cluster, "backup")


def flushed_after_a_backup() -> None:
    with founded_by("0.6.0") as cluster:
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        backup.let_the_wal_go(cluster)
        backup.must(cluster, "backup", cluster.folder / "backup")
        put_rows(cluster, "plant", 100, 100)
        flush(cluster)
        backup.let_the_wal_go(cluster)
        backup.stop(cluster)
        kill_and_pack(cluster, "backup")


def long_log() -> None:
    with at_level_32() as cluster:
        rig_of("catalog").grow(cluster, cluster.nodes[0], 410 - cluster.status()["sequence"])
        # No entry before an eviction is ever freed.
        backup.stop(cluster)
        kill_and_pack(cluster)


def flushed() -> None:
    with at_level_32() as cluster:
        put_rows(cluster, "plant", 0, 100)
        flush(cluster)
        backup.let_the_wal_go(cluster)
        kill_and_pack(cluster)


def unflushed() -> None:
    with at_level_32() as cluster:
        for n in range(5):
            save(cluster, cluster.nodes[0], "plant", f"t v={n}i {n}")
        kill_and_pack(cluster)


def flushed_and_in_wal() -> None:
    """An unflushed row of `other` keeps the WAL, which has 100 flushed rows of `plant`."""
    with at_level_32("20s") as cluster:
        bucket = main_bucket(cluster)
        # Each shard is flushed by the age of its own oldest row.
        put_rows(cluster, "plant", 0, 1)
        (manifest,) = bucket.manifests()
        time.sleep(12)
        put_rows(cluster, "other", 0, 1)
        put_rows(cluster, "plant", 1, 100)
        slot = bucket.keys("wal/")[-1]
        wait_for("a flush", lambda: len(bucket.keys(manifest.removesuffix("manifest"))) > 1)
        time.sleep(4)
        kill_and_pack(cluster, manifest=manifest)
        need(slot in bucket.keys("wal/"), "the WAL is kept")


def new_database(is_flushed: bool) -> None:
    with at_level_32() as cluster:
        for db in ("plant", "other"):
            put_rows(cluster, db, 0, 100)
        flush(cluster)
        backup.let_the_wal_go(cluster)
        before = last_entry(cluster)
        save(cluster, cluster.nodes[0], "secret", "t v=666i 10")
        if is_flushed:
            flush(cluster)
        kill_and_pack(cluster, before=before)


def new_field() -> None:
    with at_level_32() as cluster:
        put_rows(cluster, "plant", 0, 3)
        flush(cluster)
        before = last_entry(cluster)
        for n in range(3):
            save(cluster, cluster.nodes[0], "plant", f"t pin=666i {n + 1}")
        kill_and_pack(cluster, before=before)


def second_run(db: str, lines: list[str]) -> None:
    """The node is killed and started again, and its second run takes the writes."""
    with at_level_32() as cluster:
        put_rows(cluster, "plant", 0, 3)
        flush(cluster)
        kill(cluster)
        before = last_entry(cluster)
        need(starts(cluster.nodes[0]) and backup.count(cluster, "plant") == 3, "the restart")
        joined = last_entry(cluster)
        for line in lines:
            save(cluster, cluster.nodes[0], db, line)
        kill_and_pack(cluster, before=before, joined=joined)


def split_and_merged(is_restarted: bool) -> None:
    """A row was deleted after a split, and the shards merged. The restart comes before the parent's segment with that row is deleted."""
    flags = ("--grace", "0s", "--flush-interval", "1h", "--split-above", "1000", "--balance-interval", "1s")
    with up("--nodes", "2", "--store-nodes", "1", "--", *flags, binary=binary("0.6.0")) as cluster:
        node, secret, rows = cluster.nodes[0], "name-of-a-patient", 0

        def shards() -> int:
            return len(backup.ask(cluster, "ward", "SELECT * FROM system.shards") or [])

        save(cluster, node, "ward", f'bed,id=a patient="{secret}" 1')
        flush(cluster)
        while shards() < 2:
            save(cluster, node, "ward", "\n".join(f"bed,id=d{n % 100} v=1 {n // 100}" for n in range(rows, rows + 2000)))
            rows += 2000
            time.sleep(0.1)
        # So that every child has something to merge the parent's segments with.
        save(cluster, node, "ward", "\n".join(f"bed,id=d{n} v=2 0" for n in range(100)))
        need(call(cluster, node, "POST", "/api/v3/delete", {"db": "ward", "table": "bed", "tags": {"id": "a"}})[0] == 200, "the delete")
        for each in cluster.nodes:
            need(call(cluster, each, "POST", "/api/node/compact")[0] < 300, "a compaction")
        if is_restarted:
            backup.stop(cluster)
            for each in cluster.nodes:
                each.start()
            wait_for("the nodes", lambda: all(each.ready() for each in cluster.nodes))
        else:
            wait_for("the deletion", lambda: len(main_bucket(cluster).keys("shard/1/1/")) == 1, 120)
        wait_for("the merge", lambda: shards() == 1, 120)
        time.sleep(3)
        kill_and_pack(cluster, secret=secret, rows=rows)


def empty_store() -> None:
    os.environ["WINDLASS_BINARY"] = str(binary("0.3.0"))
    with rig_of("store").store("---") as processes:
        for process in processes.all:
            process.stop(signal.SIGTERM)
            # Random bytes that only keep room on the disk.
            (process.dir / "reserve").unlink()
        pack(processes.folder, *(process.dir.name for process in processes.all))


def marked_table() -> None:
    """Two joined files, each with a byte-order mark, made a second table with the mark in its name."""
    with founded_by("0.5.0") as cluster:
        for db, second in ("joined", "\ufeffmeter"), ("plain", "other"):
            need(cluster.write(db, f"\ufeffmeter v=1 1000\n{second} v=2 1000\n") == 204, "the write")
        backup.stop(cluster)
        kill_and_pack(cluster)


def rollup_named_like_policy() -> None:
    with founded_by("0.5.0") as cluster:
        for db, name in ("plant", "hourly"), ("plain", "hours"):
            for policy in "", "/week", "/hourly":
                save(cluster, cluster.nodes[0], db + policy, "turbine kw=1")
            rollup = {"db": f"{db}/week", "name": name, "every": "1h"}
            need(call(cluster, cluster.nodes[0], "POST", "/api/v3/configure/rollup", rollup)[0] == 200, "the rollup")
        backup.must(cluster, "backup", cluster.folder / "backup")
        backup.stop(cluster)
        kill_and_pack(cluster, "backup")


def store_after(story: Callable[..., dict[str, Any]]) -> None:
    """Every disk that a story of store_losses.py leaves, and its notes."""
    with store_losses.store() as processes:
        notes = story(processes, binary)
        for process in processes.all:
            process.stop()
        disks = sorted(filter(Path.is_dir, processes.folder.iterdir()))
        for disk in disks:
            (disk / "reserve").unlink(missing_ok=True)
        pack(processes.folder, *(disk.name for disk in disks), **notes)


RECIPES = {
    "held-at-32": partial(held, "0.3.0"),
    "held-at-55": partial(held, "0.4.0"),
    "amid-the-switch": amid_the_switch,
    "idle-after-the-switch": idle_after_the_switch,
    "0.3.0-tenants": tenants,
    "0.3.0-backed-up": backed_up,
    "0.3.0-empty-store": empty_store,
    "0.5.0-marked-table": marked_table,
    "0.5.0-rollup-named-like-policy": rollup_named_like_policy,
    "0.5.0-store-gave-up-a-disk": partial(store_after, store_losses.gave_up_a_disk),
    "0.5.0-store-forgot-directories": partial(store_after, store_losses.forgot_directories),
    "0.5.0-store-forgot-its-growth": partial(store_after, store_losses.forgot_its_growth),
    "0.5.0-store-went-back": partial(store_after, store_losses.went_back),
    "0.6.0-flushed-after-a-backup": flushed_after_a_backup,
    "0.8.0-store-was-raised": partial(store_after, store_losses.was_raised),
    "0.6.0-merged": partial(split_and_merged, False),
    "0.6.0-restarted-and-merged": partial(split_and_merged, True),
    "32-long-log": long_log,
    "32-flushed": flushed,
    "32-unflushed": unflushed,
    "32-flushed-and-in-wal": flushed_and_in_wal,
    "32-new-database": partial(new_database, False),
    "32-new-database-flushed": partial(new_database, True),
    "32-new-field": new_field,
    "32-second-run-new-database": partial(second_run, "secret", [f"t v=666i {n + 1}" for n in range(5)]),
    "32-second-run-overwrites": partial(second_run, "plant", ["t v=555i 7"] * 5),
}

if __name__ == "__main__":
    name = sys.argv[1] if len(sys.argv) == 2 else ""
    if name.startswith("backup-"):
        backup_by(name.removeprefix("backup-"))
    elif name in RECIPES:
        RECIPES[name]()
    else:
        sys.exit(f"{__doc__}\nThe names are backup-VERSION, {', '.join(RECIPES)}.")
