#!/usr/bin/env python3
"""Measures what filtered consumers of the change feed add to the mix's CPU, and how soon a row reaches one.

One cluster carries the mix throughout, and windows with and without consumers take turns. Each consumer is made from a
row of the mix, so the busiest databases have the most. A third follow a device in its whole database, a third a field's
top tenth in its table, and a third a field's top hundredth in all the tables of its database. It needs Linux.
"""

import argparse
import asyncio
import json
import random
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from readers import CORES, FORKED, Connection, Node, running

PROCESSES, SETTLE_SECONDS, SAMPLE_SECONDS = 4, 4, 12
SAMPLED_DATABASES, PROBED_DATABASES, PROBES_PER_SECOND = 100, 3, 15
Selection = dict[str, str]


async def connect(node: Node) -> Connection:
    return Connection(node, *await asyncio.open_connection("127.0.0.1", node.port))


async def follow(
    node: Node, selection: Selection, seconds: float
) -> list[tuple[float, list[bytes]]]:
    """Each answer's time and lines."""
    link, end, cursor, pages = await connect(node), time.monotonic() + seconds, "", []
    while time.monotonic() < end:
        query = urlencode(selection | {"cursor": cursor, "wait": 5 if cursor else 0})
        *lines, last = (await link.post(f"/api/feed?{query}", "", "GET")).splitlines()
        cursor = json.loads(last)["cursor"]
        rows = [it for it in lines if not it.startswith(b'{"event"')]
        pages.append((time.monotonic(), rows))
    link.writer.close()
    return pages


async def choose(nodes: list[Node], databases: int, count: int) -> list[Selection]:
    names = [f"grid_{it:03}" for it in range(databases)]
    feeds = (follow(random.choice(nodes), {"db": it}, SAMPLE_SECONDS) for it in names)
    rows: dict[str, list[Any]] = {
        name: [json.loads(it) for _, lines in pages for it in lines[::10]]
        for name, pages in zip(names, await asyncio.gather(*feeds), strict=True)
    }
    chosen = []
    weights = [len(it) for it in rows.values()]
    for number, db in enumerate(random.choices(names, weights, k=count)):
        row = random.choice(rows[db])
        floats = [name for name, it in row["fields"].items() if isinstance(it, float)]
        if number % 3 == 0 or not floats:
            chosen.append({"db": db, "where": f"device = '{row['tags']['device']}'"})
            continue
        field, table = random.choice(floats), row["table"] if number % 3 == 1 else ""
        seen = (
            it["fields"].get(field) for it in rows[db] if table in ("", it["table"])
        )
        values = sorted(it for it in seen if isinstance(it, float))
        limit = values[int(len(values) * (0.9 if table else 0.99))]
        chosen.append({"db": db, "table": table, "where": f'"{field}" > {limit}'})
    return chosen


def consume(nodes: list[Node], all_: list[Selection], seconds: float) -> list[int]:
    """The number of rows in each answer."""

    async def together() -> list[int]:
        feeds = (follow(random.choice(nodes), it, seconds) for it in all_)
        return [len(it) for pages in await asyncio.gather(*feeds) for _, it in pages]

    random.seed()
    return asyncio.run(together())


async def probe(
    nodes: list[Node], db: str, seconds: float, is_followed: bool
) -> list[float]:
    """The time from each row's acknowledgement to its delivery, by any two nodes."""
    selection = {"db": db, "table": "probe", "where": "n >= 0"}
    links, acknowledged = [await connect(it) for it in nodes], list[float]()
    feed = follow(random.choice(nodes), selection, (seconds + 2) * is_followed)
    pages, end = asyncio.create_task(feed), time.monotonic() + seconds
    await asyncio.sleep(SETTLE_SECONDS)
    while time.monotonic() < end:
        line = f"probe n={len(acknowledged)}i"
        await random.choice(links).post(f"/api/v3/write_lp?db={db}", line)
        acknowledged.append(time.monotonic())
        await asyncio.sleep(random.expovariate(PROBES_PER_SECOND))
    got = [
        (json.loads(it)["fields"]["n"], at) for at, rows in await pages for it in rows
    ]
    assert not is_followed or [n for n, _ in got] == list(range(len(acknowledged)))
    return [at - acknowledged[n] for n, at in got]


async def window(
    nodes: list[Node], processes: list[Node], chosen: list[Selection], seconds: float
) -> float:
    """Prints the figures of one window, and returns its cores."""
    whole, loop = seconds + SETTLE_SECONDS, asyncio.get_running_loop()
    with ProcessPoolExecutor(PROCESSES, FORKED) as pool:
        shares = (chosen[it::PROCESSES] for it in range(PROCESSES))
        consumers = [
            loop.run_in_executor(pool, consume, nodes, it, whole) for it in shares
        ]
        databases = (f"grid_{it * it:03}" for it in range(PROBED_DATABASES))
        probes = asyncio.gather(
            *(probe(nodes, it, whole, bool(chosen)) for it in databases)
        )
        await asyncio.sleep(SETTLE_SECONDS)
        before = sum(it.cpu_seconds() for it in processes)
        await asyncio.sleep(seconds)
        cores = (sum(it.cpu_seconds() for it in processes) - before) / seconds
        answers = [it for each in await asyncio.gather(*consumers) for it in each]
        waits = sorted(1000 * it for each in await probes for it in each)
    text = f"{len(chosen):3} consumers: {cores:.3f} cores"
    if chosen:
        text += (
            f", {len(answers) / whole:.0f} answers/s, {sum(answers) / whole:.0f} rows/s; of {len(waits)} probes,"
            f" p50 {waits[len(waits) // 2]:.1f}, p99 {waits[len(waits) * 99 // 100]:.1f}, max {waits[-1]:.1f} ms"
        )
    print(text, flush=True)
    return cores


def measure(args: argparse.Namespace, folder: str) -> None:
    file = json.loads(Path(folder, "cluster.json").read_text())
    roles = {
        Node(int(it["url"].rsplit(":")[-1]), it["pid"], file["token"]): it["role"]
        for it in file["processes"]
    }
    nodes = [it for it, role in roles.items() if role == "node"]
    time.sleep(args.warm_up)
    spread = min(SAMPLED_DATABASES, round(400 * args.scale))
    for where, databases in [
        ("spread by traffic", spread),
        ("all in the busiest database", 1),
    ]:
        chosen = asyncio.run(choose(nodes, databases, args.consumers))
        for _ in range(args.repeats):
            without, with_ = (
                asyncio.run(window(nodes, list(roles), it, args.seconds))
                for it in ([], chosen)
            )
            print(f"{where}: {with_ / without - 1:+.1%}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/windlass")
    parser.add_argument("--load", default="target/release/windlass-load")
    parser.add_argument("--port", type=int, default=8181)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--consumers", type=int, default=100)
    parser.add_argument("--seconds", type=float, default=60, help="of each window")
    parser.add_argument("--warm-up", type=float, default=60, help="in seconds")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        up = [args.binary, "up", f"--dir={folder}", f"--port={args.port}", "--nodes=6"]
        mix = [args.load, "mix", f"--attach={folder}", f"--scale={args.scale}"]
        mix += ["--duration=1d", "--history-interval=6h"]
        with running(
            [*up, "--", "--undo-window=0s"], CORES, stdout=subprocess.PIPE
        ) as cluster:
            assert cluster.stdout and cluster.stdout.readline().startswith(b"ready")
            with running(
                mix, CORES, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            ):
                measure(args, folder)


if __name__ == "__main__":
    main()
