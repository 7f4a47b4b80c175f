#!/usr/bin/env python3
"""Records one scene, and checks the record. Run it under tests/own-network."""

from __future__ import annotations

import argparse
import multiprocessing
import random
import re
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import bulk
import check
import flood
import ledger
import odd
import story
import upheaval
from cells import TABLES
from record import load, of, saved
from rig import Rig

from client import HTTP_PORT, Client, Plan, call, query

Job = tuple[Any, ...]
"""A function of a client, and its further arguments."""
BULK = [("plant", "b0", 0.0), ("plant", "b1", 1.0), ("other", "b2", 3.0)]
LAZINESS = {"l0": 0, "l1": 40, "l2": 3, "mq": 10**6}
METRICS = re.compile(
    r"^windlass_(sql_lent_parts_total|follower_scans_total|event_loops\w*) (\d+)",
    re.MULTILINE,
)
# They make a few minutes as eventful as an hour. None changes a promise.
HURRY = {
    "WINDLASS_SPLIT_ABOVE": "30000",
    "WINDLASS_BALANCE_INTERVAL": "1s",
    "WINDLASS_FLUSH_INTERVAL": "10s",
}


def work(plan: Plan, name: str, jobs: list[Job]) -> None:
    client = Client(plan, name)

    def guarded(function: Callable[..., None], *arguments: Any) -> None:
        try:
            function(client, *arguments)
        except Exception as error:  # noqa: BLE001
            client.add("abort", time.monotonic(), said=f"{name}: {error!r}")

    with ThreadPoolExecutor(len(jobs)) as pool:
        for job in jobs:
            pool.submit(guarded, *job)


def watch(client: Client) -> None:
    while client.running():
        start, port = time.monotonic(), client.port()
        for status in (
            call(it, "GET", "/api/cluster", seconds=1).json() for it in client.ports
        ):
            if status:
                client.add(
                    "status",
                    start,
                    sequence=status["sequence"],
                    digest=status["digest"],
                )
        for db in ("plant", "other"):
            if rows := query(port, db, "SELECT * FROM system.shards").json():
                client.add(
                    "shards",
                    start,
                    db=db,
                    rows=[{"id": next(iter(it.values()))} | it for it in rows],
                )
        port = client.random.choice([port, HTTP_PORT])
        values = {
            key: int(it)
            for key, it in METRICS.findall(call(port, "GET", "/metrics").text)
        }
        client.add("metrics", start, node=port, values=values)
        time.sleep(1)


def reorder(client: Client) -> None:
    while client.running():
        time.sleep(client.random.uniform(8, 25))
        tag, start = client.random.choice(["site", "id", "", None]), time.monotonic()
        body = {"db": "plant", "tag": tag}
        reply = call(client.port(), "PUT", "/api/v3/configure/database/partition", body)
        client.add("reorder", start, tag=tag, **reply.facts())


def clients(flooders: int) -> dict[str, list[Job]]:
    jobs: dict[str, list[Job]] = {
        "writers": [(ledger.publish,), (ledger.delete,)],
        "readers": [(ledger.restore,)],
        "others": [(watch,), (reorder,), (odd.drive,)],
    }
    jobs["writers"] += [(ledger.write, n) for n in range(8)]
    jobs["readers"] += [(ledger.read,)] * 6
    jobs["readers"] += [(ledger.follow, *it) for it in LAZINESS.items()]
    jobs["others"] += [(story.drive, f"story{n}") for n in range(4)]
    for db, table, phase in BULK:
        jobs[table] = [(bulk.drive, db, table, phase)]
    for n in range(flooders):
        jobs[f"flood{n}"] = [(flood.drive, 8 * n + k) for k in range(8)]
    return jobs


def close(plan: Plan) -> None:
    """Reads everything once more, and asks every node."""
    client, ops = Client(plan, "closing"), load(plan.folder)
    published = sum(op["way"] == "mqtt" for op in of(ops, "write"))
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        if query(client.port(), "plant", "SELECT count(*) n FROM mq").json() == [
            {"n": published}
        ]:
            break
        time.sleep(0.5)
    tables = [*TABLES, "mq"]
    for n in range(max(len(tables), len(client.ports))):
        ledger.read_all(client, client.ports[n % plan.nodes], tables[n % len(tables)])
    numbers = [op["number"] for op in of(ops, "odd write")]
    odd.look(client, plan.seed * 10_000, max(numbers))
    for db, table, _ in BULK:
        last = max(
            op["last"] for op in of(ops, "batch") if op["table"] == table and saved(op)
        )
        for shape in ("by time", "window", "rollup"):
            bulk.ask(client, db, table, shape, 0, last // 10 * 10 + 9)


def record(rig: Rig, plan: Plan, flags: argparse.Namespace) -> None:
    pick, folder = random.Random(plan.seed), plan.folder
    rig.found(flags.old or flags.new, flags.nodes, flags.query_nodes)
    ledger.create(HTTP_PORT)
    rig.subscribe(flags.new)
    for name in ["begun"] + ["new"] * (not flags.old):
        (folder / name).touch()
    spawn = multiprocessing.get_context("spawn")
    workers = [
        spawn.Process(target=work, args=(plan, *it), daemon=True)
        for it in clients(flags.flood).items()
    ]
    for worker in workers:
        worker.start()
    try:
        if flags.old:
            upheaval.there_and_back(rig, flags.old, flags.new, flags.seconds, pick)
            if flags.again:
                upheaval.upgrade(rig, flags.new)
        else:
            time.sleep(10)
            upheaval.faults(rig, flags.seconds, pick)
    finally:
        (folder / "stop").touch()
        threading.Timer(5, (folder / "calm").touch).start()
        deadline = time.monotonic() + 150
        for worker in workers:
            worker.join(max(0, deadline - time.monotonic()))
            if worker.is_alive():
                worker.kill()
                rig.recorder.add("abort", time.monotonic(), said="a client never ended")
    close(plan)
    with upheaval.phase(rig, "fault", "kill everything, and wipe all nodes"):
        rig.stop(rig.nodes + rig.stores)
        for node in rig.nodes:
            rig.wipe(node)
        rig.start(rig.services)
    close(plan)
    upheaval.run(rig, flags.new, "verify", "verify")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, help="a new folder for the record, the logs and the data")
    add("--new", type=Path, required=True, help="the program under test")
    add("--old", type=Path, help="roll from this release, raise, lower and go back")
    add(
        "--seconds",
        type=float,
        default=0,
        help="of faults; with --old, at each of four stages",
    )
    add("--nodes", type=int, default=10)
    add("--query-nodes", type=int, default=0)
    add(
        "--rows",
        type=int,
        default=24_000,
        help="a second, at the peak of each of three tables",
    )
    add("--flood", type=int, default=0, help="processes that flood the first node")
    add(
        "--feed-after",
        type=float,
        default=0,
        help="seconds in which nobody uses the feed",
    )
    add("--again", action="store_true", help="after going back, upgrade once more")
    add("--seed", type=int, default=1)
    add(
        "--defaults",
        action="store_true",
        help="leave splits, surveys and flushes unhurried",
    )
    add("--set", action="append", default=[], metavar="VARIABLE=VALUE")
    flags = parser.parse_args()
    flags.folder.mkdir(parents=True)
    settings = ({} if flags.defaults else HURRY) | dict(
        it.split("=", 1) for it in flags.set
    )
    count = flags.nodes + flags.query_nodes
    plan = Plan(
        flags.folder.resolve(),
        count,
        flags.seed,
        bool(flags.old),
        flags.rows,
        flags.feed_after,
    )
    rig = Rig(plan.folder, settings)
    try:
        record(rig, plan, flags)
    except (RuntimeError, TimeoutError) as error:
        rig.recorder.add("abort", time.monotonic(), said=str(error))
    finally:
        rig.close()
    for log in plan.folder.glob("*.log"):
        for said in re.findall(r".*panicked at.*\n.*", log.read_text(errors="replace")):
            rig.recorder.add("panic", time.monotonic(), said=f"{log.name}: {said}")
    sys.exit(0 if check.report(plan.folder) else 1)


if __name__ == "__main__":
    main()
