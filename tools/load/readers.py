#!/usr/bin/env python3
"""Measures how one table's queries spread over nodes. Every answer is checked.

hot       Queries a second of one table, on one node and on six, each with one core.
analysts  What 48 analysts on three nodes cost the writes and dashboards of three others.

It needs 18 cores and Linux.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import random
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DEVICES, SITES, FIELDS = 2_000, 40, 20
# A device reports once in each tick, which stands for ten seconds.
HISTORY, TICK_SECONDS, START = 720, 10, 1_780_000_200
CORES = sorted(os.sched_getaffinity(0))
STORE_CORES, NODE_CORES, CLIENT_CORES = CORES[:3], CORES[3:15], CORES[15:]
FORKED = multiprocessing.get_context("fork")
# Every device's row of this tick has been acknowledged.
ACKNOWLEDGED = FORKED.RawValue("q", 0)
SENDERS = 20
READINGS = [
    ",".join(
        f"f{it}={random.Random(n * FIELDS + it).randrange(200_000) / 100}"
        for it in range(FIELDS)
    )
    for n in range(4_999)
]


@dataclass(frozen=True)
class Node:
    port: int
    pid: int
    token: str

    def cpu_seconds(self) -> float:
        stat = Path(f"/proc/{self.pid}/stat").read_text().split()
        return (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Connection:
    node: Node
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter

    async def post(self, path: str, body: str, method: str = "POST") -> bytes:
        self.writer.write(
            f"{method} {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {self.node.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        head, reply = (await self.reader.readuntil(b"\r\n\r\n")).lower(), b""
        if b"content-length:" in head:
            length = int(head.split(b"content-length:")[1].split()[0])
            reply = await self.reader.readexactly(length)
        elif b"chunked" in head:
            while length := int(await self.reader.readline(), 16):
                reply += (await self.reader.readexactly(length + 2))[:-2]
            await self.reader.readline()
        if not head.startswith(b"http/1.1 20"):
            raise Refused(reply)
        return reply

    async def ask(self, sql: str) -> Any:
        body = json.dumps({"db": "plant", "q": sql, "format": "json"})
        return json.loads(await self.post("/api/v3/query_sql", body))

    async def write(self, tick: int, devices: range) -> None:
        lines = (
            f"t,site=s{it % SITES},id=d{it} tick={tick}i,{READINGS[(it * 31 + tick * tick) % len(READINGS)]} "
            f"{START + tick * TICK_SECONDS}"
            for it in devices
        )
        await self.post("/api/v3/write_lp?db=plant&precision=second", "\n".join(lines))


class Refused(Exception):
    pass


Job = Callable[[Connection, int], Awaitable[None]]


def during(first: int, end: int) -> str:
    low, high = (
        time.strftime("'%FT%TZ'", time.gmtime(START + it * TICK_SECONDS))
        for it in (first, end)
    )
    return f"time >= {low} AND time < {high}"


async def history(link: Connection, number: int) -> None:
    await link.write(number, range(DEVICES))


async def live(link: Connection, number: int) -> None:
    tick, sender = divmod(number, SENDERS)
    await link.write(HISTORY + tick, range(sender, DEVICES, SENDERS))
    if sender == SENDERS - 1:
        ACKNOWLEDGED.value = HISTORY + tick


async def dashboard(link: Connection, number: int) -> None:
    device = int(DEVICES ** random.random()) - 1
    if number % 2:
        least = ACKNOWLEDGED.value
        rows = await link.ask(
            f"SELECT tick, f0, f1, f2 FROM t WHERE id = 'd{device}' ORDER BY time DESC LIMIT 1"
        )
        assert rows[0]["tick"] >= least, "an acknowledged row is missing"
        return
    first = random.randrange(0, HISTORY - 360, 6)
    rows = await link.ask(
        "SELECT date_bin(INTERVAL '5 minutes', time) b, sum(tick) s, avg(f3) a, max(f4) m FROM t "
        f"WHERE id = 'd{device}' AND {during(first, first + 360)} GROUP BY b"
    )
    assert sum(row["s"] for row in rows) == sum(range(first, first + 360))


async def analyst(link: Connection, _: int) -> None:
    ticks = random.choice([60, 180, 600])
    first, (a, b) = random.randrange(HISTORY - ticks), random.sample(range(FIELDS), 2)
    key, figure = random.choice(
        [
            ("site", f"avg(f{a}), max(f{b})"),
            ("date_bin(INTERVAL '1 minute', time)", f"stddev(f{a})"),
            (f"round(f{a} / 100)", f"avg(f{b})"),
            ("site", f"approx_percentile_cont(f{a}, 0.9)"),
        ]
    )
    rows = await link.ask(
        f"SELECT {key} k, count(*) n, {figure} FROM t WHERE {during(first, first + ticks)} GROUP BY k"
    )
    assert sum(row["n"] for row in rows) == ticks * DEVICES


@dataclass(frozen=True)
class Clients:
    """With a rate, each sends on a schedule, and a latency counts from when the request was due."""

    job: Job
    nodes: list[Node]
    seconds: float
    rate: float = 0
    first: int = 0
    end: int = 1 << 62

    def run(self) -> list[float]:
        """The latencies, which are infinite for refusals."""

        async def together() -> list[list[float]]:
            return await asyncio.gather(*map(self.one, self.nodes))

        random.seed()
        return [it for each in asyncio.run(together()) for it in each]

    async def one(self, node: Node) -> list[float]:
        link = Connection(node, *await asyncio.open_connection("127.0.0.1", node.port))
        began, latencies = time.monotonic(), []
        for count, number in enumerate(range(self.first, self.end)):
            due = began + count / self.rate if self.rate else time.monotonic()
            if due >= began + self.seconds:
                break
            if self.rate:
                await asyncio.sleep(due - time.monotonic())
            try:
                await self.job(link, number)
                latencies.append(time.monotonic() - due)
            except Refused:
                if self.job in (history, live):
                    raise
                latencies.append(float("inf"))
        link.writer.close()
        return latencies


def offer(nodes: list[Node], seconds: float, *readers: Clients) -> list[list[float]]:
    """Runs the readers beside the live writes, whose latencies come first."""
    first = (ACKNOWLEDGED.value + 1 - HISTORY) * SENDERS
    writes = Clients(live, nodes[:1], seconds, rate=2 * SENDERS, first=first)
    with ProcessPoolExecutor(len(readers) + 1, FORKED) as pool:
        return list(pool.map(Clients.run, [writes, *readers]))


@contextmanager
def running(
    argv: list[str], cores: list[int], **options: Any
) -> Iterator["subprocess.Popen[bytes]"]:
    pinned = ["taskset", "-c", ",".join(map(str, cores)), *argv]
    with subprocess.Popen(pinned, **options) as child:
        try:
            yield child
        finally:
            child.send_signal(signal.SIGINT)


def is_ready(url: str) -> bool:
    with suppress(OSError), urllib.request.urlopen(f"{url}/ready", timeout=1):
        return True
    return False


@contextmanager
def cluster(
    args: argparse.Namespace, workers: int, others: int, cores: int
) -> Iterator[list[Node]]:
    """The nodes of `up` are started again, each on cores of its own."""
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        up = [args.binary, "up", f"--dir={folder}", f"--port={args.port}"]
        if args.plain or not others:
            up += [f"--nodes={workers + others}"]
        else:
            up += [f"--nodes={workers}", f"--query-nodes={others}"]
        up += ["--", "--split-above=1000000000"]
        child = stack.enter_context(running(up, STORE_CORES, stdout=subprocess.PIPE))
        assert child.stdout and child.stdout.readline().startswith(b"ready")
        file, nodes = json.loads(Path(folder, "cluster.json").read_text()), []
        for at, it in enumerate(
            it for it in file["processes"] if it["role"] != "store"
        ):
            os.kill(it["pid"], signal.SIGINT)
            while Path(f"/proc/{it['pid']}").exists():
                time.sleep(0.05)
            own, log = (
                NODE_CORES[at * cores :][:cores],
                stack.enter_context(open(it["log"], "ab")),
            )
            node = stack.enter_context(
                running(
                    it["argv"], own, env=os.environ | it["env"], stdout=log, stderr=log
                )
            )
            while not is_ready(it["url"]):
                assert node.poll() is None, Path(it["log"]).read_text()
                time.sleep(0.05)
            nodes.append(
                Node(int(it["url"].rsplit(":", 1)[1]), node.pid, file["token"])
            )
        Clients(history, nodes[:1], 600, end=HISTORY).run()
        ACKNOWLEDGED.value = HISTORY - 1
        for each in nodes:
            url, token = (
                f"http://127.0.0.1:{each.port}/api/node/compact",
                f"Bearer {each.token}",
            )
            urllib.request.urlopen(
                urllib.request.Request(url, b"", {"Authorization": token})
            ).close()
        yield nodes


def p99(latencies: list[float]) -> float:
    return 1000 * sorted(latencies)[len(latencies) * 99 // 100]


def hot(args: argparse.Namespace) -> None:
    os.sched_setaffinity(0, NODE_CORES[6:] + CLIENT_CORES)
    rates = []
    for count in 1, 6:
        with cluster(args, count, 0, 1) as nodes:
            for seconds in 6, args.seconds:
                before = [node.cpu_seconds() for node in nodes]
                readers = (
                    Clients(dashboard, [nodes[it % count]] * 16, seconds)
                    for it in range(6)
                )
                writes, *reads = offer(nodes, seconds, *readers)
            used = [
                round((it.cpu_seconds() - then) / seconds, 2)
                for it, then in zip(nodes, before)
            ]
        queries = [it for each in reads for it in each]
        rates.append(sum(it < float("inf") for it in queries) / seconds)
        print(
            f"{count} nodes: {rates[-1]:.0f} queries/s, p99 {p99(queries):.1f} ms, "
            f"writes' p99 {p99(writes):.1f} ms, cores {used}"
        )
    print(f"ratio {rates[1] / rates[0]:.2f}")


def analysts(args: argparse.Namespace) -> None:
    os.sched_setaffinity(0, CLIENT_CORES)
    with cluster(args, 3, 3, 2) as nodes:
        for name, count, seconds in (
            ("warm-up", 1, 6),
            ("calm", 0, args.seconds),
            ("busy", 16, args.seconds),
        ):
            before = [node.cpu_seconds() for node in nodes]
            dashboards = Clients(dashboard, nodes[:3], seconds, rate=37)
            writes, reads, heavy = offer(
                nodes, seconds, dashboards, Clients(analyst, nodes[3:] * count, seconds)
            )
            used = [
                (it.cpu_seconds() - then) / seconds for it, then in zip(nodes, before)
            ]
            print(
                f"{name}: p99 of writes {p99(writes):.1f} ms, of dashboards {p99(reads):.1f} ms; "
                f"cores of the analysts' nodes {sum(used[3:]):.2f}, of the others {sum(used[:3]):.2f}; "
                f"{len(heavy) / seconds:.1f} analyses/s, {heavy.count(float('inf'))} refused"
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("scenario", choices=["hot", "analysts"])
    parser.add_argument("--binary", default="target/release/windlass")
    parser.add_argument("--port", type=int, default=8181)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--plain", action="store_true", help="use no query nodes")
    options = parser.parse_args()
    {"hot": hot, "analysts": analysts}[options.scenario](options)
