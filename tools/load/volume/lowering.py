#!/usr/bin/env python3
"""Measures what a lowering's rewrite costs, and checks the answers: `lowering.py BINARY [METERS] [TURBINE_STEPS]`.

Each case loads a new cluster at the binary's own level, starts it again with cold caches, and lowers it to 0.7.0 with no other load.
That takes the binary of 0.8.1.
Needs rustc. CHECK_PORT is the first of 1,000 ports.
"""

from __future__ import annotations

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from volume import PORT, Node, cold_node, generator_in


def command(node: Node, *words: str) -> None:
    access = {"WINDLASS_URL": node.entry["url"], "WINDLASS_TOKEN": node.token}
    subprocess.run(
        [sys.argv[1], *words], env=access, check=True, stdout=subprocess.DEVNULL
    )


def cpu_seconds(nodes: list[Node]) -> float:
    stats = [Path(f"/proc/{it.entry['pid']}/stat").read_text().split() for it in nodes]
    return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK")


def megabytes(nodes: list[Node], metric: str) -> str:
    return f"{sum(it.metric(metric) for it in nodes) / 1e6:.0f}"


def measure(
    generator: Path, load: list[str], sql: str, count: int, tag: str | None
) -> str:
    with tempfile.TemporaryDirectory() as name:
        with cold_node(Path(name), PORT, count) as node:
            command(node, "database", "create", "v")
            command(
                node,
                "database",
                "partition",
                "v",
                f"--by={tag}" if tag else "--by-hash",
            )
            truth = node.load(generator, *load)
        with cold_node(Path(name), PORT, count) as node:
            nodes = [Node(Path(name), it) for it in range(count)]
            counted = "SELECT count(*) n FROM system.shards"
            shards = node.row(counted)["n"]
            began, used = time.monotonic(), cpu_seconds(nodes)
            stored = "SELECT sum(bytes) / 1000000 n FROM (SELECT DISTINCT key, bytes FROM system.segments)"
            before = node.row(stored)["n"]
            command(node, "upgrade", "lower", "--to=0.7.0")
            figures = (
                f"{truth['points'] / 1e6:.0f}M points in {shards} -> {node.row(counted)['n']} shards by {tag or 'hash'}: {time.monotonic() - began:.1f} s, "
                f"{cpu_seconds(nodes) - used:.1f} s of CPU, {max(it.peak_mebibytes() for it in nodes)} MiB at most; "
                f"MB stored {before} -> {node.row(stored)['n']}, fetched {megabytes(nodes, 'segment_fetched_bytes_total')}, "
                f"written {megabytes(nodes, 'compacted_bytes_total')}"
            )
            row = node.row(sql)
            assert (
                row["n"] == truth["rows"]
                and abs(row["s"] * 10 / truth["sum"] - 1) < 1e-9
            ), "wrong answer"
    return figures


def main() -> None:
    series, steps = [*map(int, sys.argv[2:]), *(2_000_000, 20_000)[len(sys.argv) - 2 :]]
    meters = ["meter", f"series={series}", "to=12", "batch=30000"]
    turbines = ["wind", "series=1000", f"to={steps}"]
    with tempfile.TemporaryDirectory() as name:
        generator = generator_in(Path(name))
        for load, table, field, tag in (
            (meters, "meter", "kwh", "feeder"),
            (turbines, "turbine", "kw", "id"),
        ):
            sql = f"SELECT count(*) n, sum({field}) s FROM {table}"
            print(table, measure(generator, load, sql, 1, None), flush=True)
            print(table, measure(generator, load, sql, 3, tag), flush=True)


if __name__ == "__main__":
    main()
