#!/usr/bin/env python3
"""Runs benchmark scenes on one `windlass` binary, and prints a line of figures for each.

    tools/load/scenes.py [--binary OLD/windlass] [--side-by-side] SCENE ...

The load tools are this tree's release build, so that the same ones drive every release. Each scene has its own cores, its
own network and, but for `burst`, a store in memory. That needs root. Times are in milliseconds.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import re
import shlex
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAUSE_AT_SECONDS, PAUSE_SECONDS = 8, 0.4
TIME_LIMIT_SECONDS = 200


def mix(folder: Path, *phases: str) -> str:
    report = json.loads((folder / "report.json").read_text())
    cores = sum(used for kind, used in report["cores"].items() if kind != "load")
    tallies = [report["phases"][name] for name in phases if name in report["phases"]]

    def worst(key: str, *kinds: str) -> float:
        seen = (it["latency"].get(kind, {key: 0}) for it in tallies for kind in kinds)
        return float(max(it[key] for it in seen))

    queries = "latest", "buckets"
    slowest = worst("max_ms", "write", "schema_write", *queries, "site", "table_wide")
    return (
        f"{report['points_per_second'] / 1e6:.1f} M/s, {cores:.2f} cores, "
        f"write p99 {worst('p99_ms', 'write'):.0f}, device p99 {worst('p99_ms', *queries):.1f}, "
        f"slowest {slowest:.0f}, failed {sum(it['failures'] for it in tallies)}, "
        f"wrong {report['gates'][0]['value']:.0f}"
    )


def traced(folder: Path) -> str:
    """The burst's figures, its latencies by kind, and the sums of `shares.py`."""
    phase = json.loads((folder / "report.json").read_text())["phases"]["burst"]
    latencies = (
        f"{kind} {it['p50_ms']:.1f}/{it['p99_ms']:.0f}/{it['max_ms']:.0f}"
        for kind, it in phase["latency"].items()
    )
    shares = (folder / "shares").read_text()
    each = re.findall(r"^(?!all)\S+: cpu ([\d.]+)", shares, re.MULTILINE)
    return "\n  ".join(
        [
            mix(folder, "burst", "steady"),
            f"p50/p99/slowest: {', '.join(latencies)}",
            f"cores of each process: {' '.join(each)}",
            *shares.splitlines()[-3:],
        ]
    )


def overload(folder: Path) -> str:
    figures = json.loads((folder / "report.json").read_text())

    def of(words: str) -> float:
        return float(next(it["value"] for it in figures if words in it["name"]))

    return (
        f"capacity {of('capacity'):.1f} M/s, goodput {of('goodput'):.0f}%, lost {of('timed out'):.0f}, "
        f"small write p99 {of('small tenant'):.0f}, query p99 {of('its queries'):.0f}, "
        f"failed {of('its failed'):.0f}"
    )


def from_log(pattern: str, template: str) -> Callable[[Path], str]:
    def read(folder: Path) -> str:
        found = re.search(pattern, (folder / "log").read_text(), re.DOTALL)
        if found is None:
            raise ValueError(pattern)
        return found.expand(template)

    return read


storm = from_log(
    r"raced columns.*?adding writes.*?p99 (\S+) .*?attempts +(\d+).*?cores +(\S+)",
    r"\3 cores of nodes, p99 \1, failed \2",
)
step = from_log(
    r"saved \((\d+%)\) on (\S+) cores; (streams .*?), shards .*?, (\d+) failed.*?calm cores (\S+)",
    r"saved \1 on \2 cores, calm \5, \3, failed \4/s",
)
devices = from_log(r"(ok \d+/s bad .*? ms)", r"\1")


@dataclass
class Scene:
    cores: int
    command: str
    read: Callable[[Path], str]
    pauses_store: bool = False
    is_on_disk: bool = False


CLUSTER = "--binary $WINDLASS_BINARY --dir $DIR/cluster"
LOAD = "$TOOLS/windlass-load --json $DIR/report.json"
RUN = f"{LOAD} run {CLUSTER} --audit-every 400"
WIND = f"{RUN} --scale 1 --history-interval 1h"
UTILITY = f"{RUN} --utility --analysts 0 --history-interval 6h --warm-up 10s"
BURST = f"{UTILITY} --scale 1 --duration 25s --serve-flags '--memory 12GiB --undo-window 0s --disk-cache 1GiB'"
SHARES = f"{ROOT}/tools/load/shares.py $DIR/cluster $((START + 10)) 24 >$DIR/shares"
MANY = f"{WIND} --nodes 150 --duration 20s"
STORM = f"$TOOLS/windlass-storm raced {CLUSTER} --nodes 150 --tables 8000 --columns 500000 --calm 3s --duration 15s"
STEP = f"{ROOT}/tools/load/small_nodes.py --seconds 10 40 0"
DEVICES = f"PORT=12000 {ROOT}/experiments/cost-of-rows/devices.sh"
SCENES = {
    "roll": Scene(
        8,
        f"{WIND} --roll --warm-up 5s --duration 42s",
        lambda folder: mix(folder, "steady", "restart"),
    ),
    "many": Scene(8, MANY, lambda folder: mix(folder, "steady")),
    "many-storm": Scene(
        8, f"{MANY} --storm 5000", lambda folder: mix(folder, "steady")
    ),
    "s3": Scene(
        8, f"{WIND} --s3-like --duration 20s", lambda folder: mix(folder, "steady")
    ),
    "zone": Scene(
        8,
        f"{WIND} --nodes 36 --store-nodes 6 --zones 3 --lose-zone --duration 34s",
        lambda folder: mix(folder, "lost zone"),
    ),
    "catch-up": Scene(
        16,
        f"{UTILITY} --scale 0.2 --catch-up --cores 8 --duration 20s",
        lambda folder: mix(folder, "catch-up"),
    ),
    "burst": Scene(
        32, BURST, lambda folder: mix(folder, "burst", "steady"), is_on_disk=True
    ),
    "traced-burst": Scene(
        32,
        f"START=$(($(date +%s) + 40)); {SHARES} & {BURST} --start-at $START",
        traced,
        is_on_disk=True,
    ),
    "overload": Scene(
        8,
        f"{LOAD} stress overload {CLUSTER} --times 3 --duration 12s --nodes 10 --cores 2",
        overload,
    ),
    "step": Scene(8, f"{STEP} --quota 0.2", step),
    "tight-step": Scene(8, f"{STEP} --quota 0.12", step),
    "storm": Scene(8, STORM, storm),
    "full-storm": Scene(4, STORM, storm, pauses_store=True),
    "devices": Scene(16, DEVICES, devices),
    "devices-tls": Scene(16, f"TLS=1 {DEVICES}", devices),
}


def pause_store(folder: Path, child: subprocess.Popen[bytes]) -> None:
    while "raced columns" not in (folder / "log").read_text():
        if child.poll() is not None:
            return
        time.sleep(0.1)
    time.sleep(PAUSE_AT_SECONDS)
    processes = json.loads((folder / "cluster/cluster.json").read_text())["processes"]
    for sign in signal.SIGSTOP, signal.SIGCONT:
        for store in (it for it in processes if it["role"] == "store"):
            os.kill(store["pid"], sign)
        time.sleep(PAUSE_SECONDS)


def play(name: str, cores: list[int], args: argparse.Namespace) -> str:
    scene, began = SCENES[name], time.monotonic()
    parent = args.disk if scene.is_on_disk else "/dev/shm"
    with tempfile.TemporaryDirectory(dir=parent) as made:
        folder = Path(made)
        names = {"DIR": made, "TMPDIR": made, "TOOLS": str(args.tools.resolve())}
        env = {**os.environ, **names, "WINDLASS_BINARY": str(args.binary.resolve())}
        confined = f"timeout {TIME_LIMIT_SECONDS} taskset -c {','.join(map(str, cores))} {ROOT}/tests/own-network"
        with (folder / "log").open("wb") as log:
            child = subprocess.Popen(
                [*shlex.split(confined), "bash", "-c", scene.command],
                env=env,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        try:
            if scene.pauses_store:
                pause_store(folder, child)
            child.wait()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
        text = (folder / "log").read_text()
        if args.logs:
            (args.logs / f"{name}.log").write_text(text)
        try:
            figures = scene.read(folder)
        except (OSError, LookupError, ValueError, StopIteration):
            figures = f"NO FIGURES: {text[-120:]!r}"
    return f"{name} ({time.monotonic() - began:.0f} s): {figures}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    release = ROOT / "target/release"
    parser.add_argument("scenes", nargs="+", choices=SCENES)
    parser.add_argument("--binary", type=Path, default=release / "windlass")
    parser.add_argument("--tools", type=Path, default=release)
    parser.add_argument("--disk", default="/var/tmp", help="where `burst` is stored")
    parser.add_argument("--logs", type=Path, help="a folder for the tools' output")
    parser.add_argument(
        "--side-by-side", action="store_true", help="as far as there are cores"
    )
    args = parser.parse_args()
    free = sorted(os.sched_getaffinity(0))
    running: dict[Future[str], list[int]] = {}

    def finish_one() -> None:
        for done in wait(running, return_when=FIRST_COMPLETED).done:
            print(done.result(), flush=True)
            free.extend(running.pop(done))

    with ThreadPoolExecutor(len(args.scenes)) as pool:
        for name in args.scenes:
            count = SCENES[name].cores
            while running and (len(free) < count or not args.side_by_side):
                finish_one()
            cores, free[:] = sorted(free)[:count], sorted(free)[count:]
            running[pool.submit(play, name, cores, args)] = cores
        while running:
            finish_one()


if __name__ == "__main__":
    main()
