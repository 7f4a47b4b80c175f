#!/usr/bin/env python3
"""Shows on one machine what a tenfold step does to a fleet of small machines, and whether it recovers.

    WINDLASS_BINARY=target/release/windlass tools/load/small_nodes.py [--nodes 30 --quota 0.08 ...] [-- SERVE_FLAGS]

Each node gets a CPU quota in a cgroup of its own (version 2 or 1; it needs root or a delegated subtree). Under a quota
a node also takes itself for a one-core machine. Without cgroups, or with --pin, several nodes share one core instead.
The store and the load are not limited. The load is `windlass-load mix` in ten parts: one runs throughout and asks all
the queries, and nine join it for the step. Those nine are then ended with their backlog, so what follows is the
cluster's own recovery. The last line has the figures. The exit status is 1 if under 85% of the load was saved in
the step's second half, or if latency never recovered.

It takes about 2.5 minutes, 5 cores and 15 GB, counting the files in TMPDIR, which is best put on a tmpfs. Set --quota so
that the calm load takes about a quarter of it. Hosts drift, so run two builds side by side, with different CHECK_PORTs.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import secrets
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

BINARY = Path(os.environ.get("WINDLASS_BINARY", "target/release/windlass")).resolve()
TOOLS = Path(os.environ.get("TOOLS", BINARY.parent))
PORT = int(os.environ.get("CHECK_PORT", "12000"))
PERIOD_MICROSECONDS = 20_000
PARTS = 10
LAUNCHES = 25
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Metrics = dict[str, float]


class Quotas:
    """A cgroup for each node, under one of this run's own."""

    def __init__(self, parent: Path, is_unified: bool) -> None:
        self.root, self.is_unified = parent / f"small-nodes-{os.getpid()}", is_unified
        self.root.mkdir()
        if is_unified:
            (self.root / "cgroup.subtree_control").write_text("+cpu")

    @classmethod
    def find(cls) -> Quotas | None:
        top = Path("/sys/fs/cgroup")
        with contextlib.suppress(OSError):
            if (top / "cpu/cpu.cfs_quota_us").exists():
                groups = (
                    line.split(":", 2)
                    for line in Path("/proc/self/cgroup").read_text().splitlines()
                )
                own = next(
                    path for _, names, path in groups if "cpu" in names.split(",")
                )
                return cls(top / "cpu" / own.lstrip("/"), False)
            if "cpu" in (top / "cgroup.subtree_control").read_text().split():
                return cls(top, True)
        return None

    def limit(self, name: str, cores: float) -> Path:
        """Returns the file to which a process writes its ID in order to join."""
        group, quota = self.root / name, round(cores * PERIOD_MICROSECONDS)
        group.mkdir(exist_ok=True)
        if self.is_unified:
            (group / "cpu.max").write_text(f"{quota} {PERIOD_MICROSECONDS}")
        else:
            (group / "cpu.cfs_period_us").write_text(str(PERIOD_MICROSECONDS))
            (group / "cpu.cfs_quota_us").write_text(str(quota))
        return group / "cgroup.procs"

    def remove(self) -> None:
        for group in [*filter(Path.is_dir, self.root.iterdir()), self.root]:
            # A node may have left a child, in which it was trying a shard's rows.
            for _ in range(100):
                for pid in (group / "cgroup.procs").read_text().split():
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(int(pid), signal.SIGKILL)
                with contextlib.suppress(OSError):
                    group.rmdir()
                    break
                time.sleep(0.05)


@dataclass
class Process:
    name: str
    url: str
    child: subprocess.Popen[bytes]

    def cpu_seconds(self) -> float:
        try:
            stat = (
                Path(f"/proc/{self.child.pid}/stat")
                .read_text()
                .rsplit(")", 1)[1]
                .split()
            )
        except OSError:
            return 0.0
        return sum(map(int, stat[11:13])) / os.sysconf("SC_CLK_TCK")


@dataclass
class Sample:
    at: float
    nodes: list[Metrics]
    node_cpu: list[float]
    store_cpu: list[float]


@dataclass
class Fleet:
    folder: Path
    quotas: Quotas | None
    token: str = field(default_factory=lambda: secrets.token_hex(24))
    nodes: list[Process] = field(default_factory=list)
    stores: list[Process] = field(default_factory=list)
    children: list[subprocess.Popen[bytes]] = field(default_factory=list)

    def spawn(
        self,
        name: str,
        argv: Sequence[object],
        cores: Sequence[int] = (),
        group: Path | None = None,
    ) -> subprocess.Popen[bytes]:
        keys = [
            "TOKEN",
            "PEER_SECRET",
            "STORE_REPLICA_SECRET",
            "STORE_ACCESS_KEY",
            "STORE_SECRET_KEY",
        ]
        env = {
            **os.environ,
            "WINDLASS_STORE_FOUND": "true",
            **{
                f"WINDLASS_{key}": self.token + key.replace("TOKEN", "") for key in keys
            },
        }
        words = [str(word) for word in argv]
        words = ["taskset", "-c", ",".join(map(str, cores)), *words] if cores else words
        words = (
            ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group), *words]
            if group
            else words
        )
        with (self.folder / f"{name}.log").open("ab") as log:
            self.children.append(
                subprocess.Popen(
                    words, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            )
        return self.children[-1]

    def get(self, url: str, seconds: float = 5) -> str | None:
        try:
            with OPENER.open(
                urllib.request.Request(
                    url, None, {"Authorization": f"Bearer {self.token}"}
                ),
                timeout=seconds,
            ) as reply:
                return str(reply.read().decode())
        except OSError:
            return None

    def await_ready(self, process: Process) -> None:
        deadline = time.monotonic() + 120
        while self.get(f"{process.url}/ready") is None:
            if process.child.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(
                    f"{process.name} did not start: {(self.folder / f'{process.name}.log').read_text()[-500:]}"
                )
            time.sleep(0.05)

    def start_store(self, count: int, cores: Sequence[int] = ()) -> None:
        addresses = [f"127.0.0.1:{PORT + index}" for index in range(count)]
        for index, address in enumerate(addresses):
            name = f"store{index + 1}"
            ring = (
                ["--peers", ",".join(addresses), "--index", index] if count > 1 else []
            )
            child = self.spawn(
                name,
                [
                    BINARY,
                    "store",
                    "--dir",
                    self.folder / name,
                    "--listen",
                    address,
                    *ring,
                ],
                cores,
            )
            self.stores.append(Process(name, f"http://{address}", child))

    def start_nodes(
        self,
        count: int,
        flags: Sequence[str],
        pins: Sequence[int] = (),
        cores: float = 1.0,
    ) -> None:
        def launch(index: int) -> Process:
            name, port = f"node{index + 1}", PORT + 10 + 2 * index
            argv = [
                BINARY,
                "serve",
                "--name",
                name,
                "--dir",
                self.folder / name,
                "--store",
                ",".join(it.url for it in self.stores),
            ]
            argv += [
                "--listen",
                f"127.0.0.1:{port}",
                "--peer-listen",
                f"127.0.0.1:{port + 1}",
                *flags,
            ]
            group = self.quotas.limit(name, cores) if self.quotas else None
            node = Process(
                name,
                f"http://127.0.0.1:{port}",
                self.spawn(
                    name, argv, [pins[index % len(pins)]] if pins else (), group
                ),
            )
            self.await_ready(node)
            return node

        end = len(self.nodes) + count
        if not self.nodes:
            self.nodes.append(launch(0))
        with ThreadPoolExecutor(LAUNCHES) as pool:
            self.nodes += pool.map(launch, range(len(self.nodes), end))

    def limit(self, cores: float) -> None:
        for node in self.nodes:
            if self.quotas:
                self.quotas.limit(node.name, cores)

    def urls(self) -> str:
        return ",".join(node.url for node in self.nodes)

    def metrics(self, process: Process) -> Metrics:
        lines = (self.get(f"{process.url}/metrics") or "").splitlines()
        pairs = (
            line.removeprefix("windlass_").rsplit(" ", 1)
            for line in lines
            if line.startswith("windlass_")
        )
        return {name: float(value) for name, value in pairs if "_bucket{" not in name}

    def sample(self) -> Sample:
        at, node_cpu, store_cpu = (
            time.time(),
            [it.cpu_seconds() for it in self.nodes],
            [it.cpu_seconds() for it in self.stores],
        )
        with ThreadPoolExecutor(32) as pool:
            return Sample(
                at, list(pool.map(self.metrics, self.nodes)), node_cpu, store_cpu
            )


@contextlib.contextmanager
def fleet(use_quotas: bool = True) -> Iterator[Fleet]:
    with tempfile.TemporaryDirectory() as folder:
        made = Fleet(Path(folder), Quotas.find() if use_quotas else None)
        try:
            yield made
        finally:
            for child in made.children:
                child.kill()
            for child in made.children:
                child.wait()
            if made.quotas:
                made.quotas.remove()


def rates(before: Sample, after: Sample, name: str) -> list[float]:
    """For each node that answered both times."""
    pairs = [(old, new) for old, new in zip(before.nodes, after.nodes) if old and new]
    return [
        max(0.0, new.get(name, 0) - old.get(name, 0)) / (after.at - before.at)
        for old, new in pairs
    ]


def seconds_of(path: Path) -> list[dict[str, Any]]:
    lines = path.read_text().splitlines(keepends=True) if path.exists() else []
    return [json.loads(line) for line in lines if line.endswith("\n")]


def figures(made: Fleet, before: Sample, after: Sample) -> Metrics:
    """Points are those that clients were acknowledged. The p99 is the median of the first part's seconds."""
    span = after.at - before.at
    parts = [
        [
            it
            for it in seconds_of(made.folder / f"part{part}.jsonl")
            if before.at < it["unix_time"] <= after.at
        ]
        for part in range(PARTS)
    ]

    def mean(key: str) -> float:
        return sum(
            sum(it[key] for it in seconds) / len(seconds)
            for seconds in parts
            if seconds
        )

    def p99(kind: str) -> float:
        return float(
            statistics.median(
                [
                    it["latency"][kind]["p99_ms"]
                    for it in parts[0]
                    if kind in it["latency"]
                ]
                or [float("nan")]
            )
        )

    def total(name: str) -> float:
        return sum(rates(before, after, name))

    return {
        "Mpoints": mean("points") / 1e6,
        "failed": mean("failures"),
        "wrong": mean("wrong"),
        "write_p99": p99("write"),
        "query_p99": p99("latest"),
        "cores": (sum(after.node_cpu) - sum(before.node_cpu)) / span,
        "store": (sum(after.store_cpu) - sum(before.store_cpu)) / span,
        "streams": sum(it.get("streams", 0) for it in after.nodes),
        "shards": sum(it.get("shards", 0) for it in after.nodes),
        "puts": total("wal_objects_total"),
        "calls": total("peer_stream_calls_total"),
        "scans": total("peer_scan_calls_total"),
        "loads": total("catalog_schema_loads_total"),
        "reread_MB": total("stream_stored_read_bytes_total") / 1e6,
        "seals": total("stream_takeovers_total") * span,
        "evicted": total("evictions_total") * span,
    }


def show(values: Metrics) -> str:
    return " ".join(
        f"{name}={value:.{2 if value < 100 and value % 1 else 0}f}"
        for name, value in values.items()
    )


def arguments(words: Sequence[str] | None = None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=30)
    parser.add_argument("--quota", type=float, default=0.08, help="cores for each node")
    parser.add_argument(
        "--pin", action="store_true", help="share cores in place of quotas"
    )
    parser.add_argument(
        "--scale",
        type=float,
        default=2.0,
        help="of the mix during the step; 1 is 3 million points a second",
    )
    parser.add_argument(
        "--queries", type=float, default=100, help="a second, throughout"
    )
    parser.add_argument("--tables", type=int, default=16_000)
    parser.add_argument("--databases", type=int, default=80)
    parser.add_argument(
        "--parts",
        type=int,
        default=PARTS,
        help="how many of the ten parts run during the step",
    )
    parser.add_argument(
        "--seconds",
        type=int,
        nargs=3,
        default=[20, 50, 50],
        metavar=("CALM", "STEP", "AFTER"),
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("serve_flags", nargs="*")
    return parser.parse_args(words)


def step(made: Fleet, args: argparse.Namespace) -> tuple[list[Sample], list[Metrics]]:
    """Returns a sample for every 10 s, and the figures between them."""
    cores = sorted(os.sched_getaffinity(0))
    pins = [] if made.quotas else cores[: max(1, round(args.nodes * args.quota))]
    others = cores[len(pins) :]
    made.start_store(3, others)
    made.start_nodes(
        args.nodes, ["--threads", "1", "--disk-cache", "64MiB", *args.serve_flags], pins
    )
    mix: list[object] = [
        TOOLS / "windlass-load",
        "mix",
        "--url",
        made.urls(),
        "--scale",
        args.scale,
        "--seed",
        args.seed,
    ]
    mix += [
        "--tables",
        args.tables,
        "--databases",
        args.databases,
        "--history",
        "1h",
        "--history-interval",
        "1h",
    ]
    mix += ["--origin", int(time.time()), "--audit-every", 0, "--warm-up", "0s"]
    if made.spawn("preload", [*mix, "--preload-only"], others).wait() != 0:
        raise RuntimeError((made.folder / "preload.log").read_text()[-500:])
    time.sleep(8)
    made.limit(args.quota)
    calm, high, after = args.seconds
    start = int(time.time()) + 3

    def part(
        number: int, at: int, lasts: int, queries: float
    ) -> subprocess.Popen[bytes]:
        argv = [
            *mix,
            "--skip-preload",
            "--parts",
            PARTS,
            "--part",
            number,
            "--start-at",
            at,
            "--duration",
            f"{lasts + 5}s",
        ]
        return made.spawn(
            f"part{number}",
            [
                *argv,
                "--queries",
                queries * PARTS,
                "--seconds",
                made.folder / f"part{number}.jsonl",
            ],
            others,
        )

    part(0, start, calm + high + after, args.queries)
    surge = [part(number, start + calm, high, 0) for number in range(1, args.parts)]
    samples: list[Sample] = []
    rows: list[Metrics] = []
    for second in range(0, calm + high + after + 1, 10):
        time.sleep(max(0.0, start + second + 0.5 - time.time()))
        samples.append(made.sample())
        if second >= calm + high:
            for child in surge:
                child.kill()
        if second:
            rows.append(figures(made, *samples[-2:]))
            print(
                f"{second:4} s {'step' if calm < second <= calm + high else 'calm'} {show(rows[-1])}",
                flush=True,
            )
    return samples, rows


def conclude(
    made: Fleet, args: argparse.Namespace, samples: list[Sample], rows: list[Metrics]
) -> tuple[bool, str]:
    calm, high, _ = (seconds // 10 for seconds in args.seconds)
    first, last = rows[calm - 1], rows[-1]
    full = figures(made, samples[calm + high // 2], samples[calm + high])
    offered = 3 * args.scale * args.parts / PARTS
    sound = [
        row["failed"] == 0 and row["write_p99"] < 3 * first["write_p99"]
        for row in rows[calm + high :]
    ]
    back = next(
        (
            f"within {10 * (index + 1)} s"
            for index in range(len(sound))
            if all(sound[index:])
        ),
        "never" if sound else "(not run)",
    )
    return full["Mpoints"] > 0.85 * offered and all(sound[-1:]), (
        f"{args.nodes} nodes of {args.quota} cores ({'quotas' if made.quotas else 'shared cores'}): "
        f"{full['Mpoints']:.2f} of {offered:.2f} million points a second saved ({full['Mpoints'] / offered:.0%}) on {full['cores']:.1f} cores; "
        f"streams {first['streams']:.0f} to {full['streams']:.0f}, shards {first['shards']:.0f} to {full['shards']:.0f}, "
        f"{full['scans'] / max(args.queries, 1):.1f} scans for each query offered, {full['failed']:.0f} failed attempts a second, "
        f"{sum(row['seals'] for row in rows):.0f} seals, {sum(row['evicted'] for row in rows):.0f} evictions; "
        f"latency recovered {back}; calm cores {first['cores']:.2f} before and {last['cores']:.2f} after"
    )


def main() -> None:
    args = arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with fleet(not args.pin) as made:
        holds, line = conclude(made, args, *step(made, args))
    print(line)
    sys.exit(0 if holds else 1)


if __name__ == "__main__":
    main()
