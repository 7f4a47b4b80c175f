#!/usr/bin/env python3
"""Measures stored data on one node, and checks the answers: `volume.py BINARY [METERS] [READINGS] [TURBINE_STEPS]`.

Meters: bytes a point, and the seconds and peak memory of a count and sum after a restart, before and after a full compaction.
Turbines: the megabytes that a cold scan fetches for one field, over a fifth of the time and over all of it.
Each has a cluster of its own, and they run side by side. Needs rustc. CHECK_PORT is the first of 2,000 ports.
"""

from __future__ import annotations

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PORT = int(os.environ.get("CHECK_PORT", "12000"))
START_SECONDS = 1_767_225_600


class Node:
    def __init__(self, folder: Path, number: int = 0) -> None:
        cluster = json.loads((folder / "cluster.json").read_text())
        self.token: str = cluster["token"]
        self.entry: dict[str, Any] = [
            it for it in cluster["processes"] if it["role"] == "node"
        ][number]

    def call(self, path: str, body: dict[str, str] | None = None) -> str:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            self.entry["url"] + path, data, {"Authorization": f"Bearer {self.token}"}
        )
        return str(
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(request, timeout=900)
            .read()
            .decode()
        )

    def metric(self, name: str) -> float:
        return float(
            re.findall(rf"^windlass_{name} (\S+)", self.call("/metrics"), re.MULTILINE)[
                0
            ]
        )

    def row(self, sql: str) -> Any:
        return json.loads(self.call("/api/v3/query_sql", {"db": "v", "q": sql}))[0]

    def peak_mebibytes(self) -> int:
        return (
            int(
                re.findall(
                    r"VmHWM:\s+(\d+)",
                    Path(f"/proc/{self.entry['pid']}/status").read_text(),
                )[0]
            )
            >> 10
        )

    def load(self, generator: Path, *words: str) -> Any:
        """Returns the generator's counts and sum, once routine merges are done."""
        port = self.entry["url"].rsplit(":", 1)[1]
        truth = json.loads(
            subprocess.check_output(
                [generator, *words, f"ports={port}"],
                env={"WINDLASS_TOKEN": self.token},
                stderr=subprocess.DEVNULL,
            )
        )
        self.call("/api/node/flush", {})
        time.sleep(1)
        while self.metric("compaction_backlog"):
            time.sleep(0.5)
        return truth


@contextlib.contextmanager
def cold_node(folder: Path, port: int, nodes: int = 1) -> Iterator[Node]:
    argv = [
        sys.argv[1],
        "up",
        f"--nodes={nodes}",
        "--store-nodes=1",
        f"--dir={folder}",
        f"--port={port}",
        "--",
        "--grace=0s",
        "--disk-cache=1GiB",
    ]
    with subprocess.Popen(
        argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as up:
        try:
            assert up.stdout and any(line.startswith("ready") for line in up.stdout)
            node = Node(folder)
            yield node
        finally:
            up.terminate()
            up.communicate()
    shutil.rmtree(Path(node.entry["dir"], "cache"), ignore_errors=True)


def generator_in(folder: Path) -> Path:
    source, built = Path(__file__).with_name("gen.rs"), folder / "gen"
    subprocess.run(["rustc", "-O", "--edition=2021", source, "-o", built], check=True)
    return built


def meters(scratch: Path, series: int, readings: int) -> str:
    with cold_node(scratch / "meters", PORT) as node:
        truth, figures = (
            node.load(
                scratch / "gen",
                "meter",
                f"series={series}",
                f"to={readings}",
                "batch=30000",
            ),
            [],
        )
    for state in "merged", "compacted":
        with cold_node(scratch / "meters", PORT) as node:
            for _ in range(2):
                began, row = (
                    time.monotonic(),
                    node.row("SELECT count(*) n, sum(kwh) s FROM meter"),
                )
                seconds = time.monotonic() - began
                assert (
                    row["n"] == truth["rows"]
                    and abs(row["s"] * 10 / truth["sum"] - 1) < 1e-9
                ), "wrong answer"
            size = (
                node.row("SELECT sum(bytes) n FROM system.segments")["n"]
                / truth["points"]
            )
            figures.append(
                f"{state} {size:.2f} B/point, sum {seconds:.3f} s in {node.peak_mebibytes()} MiB"
            )
            node.call("/api/node/compact", {})
    return "; ".join(figures)


def turbines(scratch: Path, steps: int) -> str:
    with cold_node(scratch / "turbines", PORT + 1000) as node:
        truth = node.load(
            scratch / "gen", "wind", "series=200", "late=0", f"to={steps}"
        )
        node.call("/api/node/compact", {})
    with cold_node(scratch / "turbines", PORT + 1000) as node:
        fetched = [node.metric("segment_fetched_bytes_total")]
        for count in steps // 5, steps:
            row = node.row(
                f"SELECT count(*) n, sum(round(kw * 10)) s FROM turbine WHERE time < to_timestamp({START_SECONDS + count * 10})"
            )
            assert row["n"] == 200 * count, "wrong answer"
            fetched.append(node.metric("segment_fetched_bytes_total"))
        assert row["s"] == truth["sum"], "wrong answer"
    return f"cold fifth of a field {(fetched[1] - fetched[0]) / 1e6:.1f} MB, with the rest {(fetched[2] - fetched[0]) / 1e6:.1f} MB"


def main() -> None:
    series, readings, steps = [
        *map(int, sys.argv[2:]),
        *(10_000_000, 6, 40_000)[len(sys.argv) - 2 :],
    ]
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        scratch = Path(folder)
        generator_in(scratch)
        for figures in [
            pool.submit(meters, scratch, series, readings),
            pool.submit(turbines, scratch, steps),
        ]:
            print(figures.result())


if __name__ == "__main__":
    main()
