#!/usr/bin/env python3
"""Rehearses the upgrade from the previous release under load: a sound build must pass, and each planted fault be named.

It builds this checkout once more, with all the faults. The variable PLANTED switches one on.
"""

import argparse
import itertools
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import upgrades


@dataclass(frozen=True)
class Fault:
    file: str
    sound: str
    # ON stands for whether it is switched on.
    faulty: str
    # What the report must name, and the stage in which.
    name: str
    stage: str


FAULTS = {
    "parser": Fault(
        "crates/line/src/number.rs",
        "[b't' | b'T', ..] => (true, 1),",
        "[b't' | b'T', ..] => (!ON || text as u8 == b't', 1),",
        "sample flags",
        "before the raise",
    ),
    "aggregate": Fault(
        "crates/scan/src/groups.rs",
        "fn add(kind: ColumnKind, sum: &mut Option<u64>, amount: u64) {",
        "fn add(kind: ColumnKind, sum: &mut Option<u64>, amount: u64) {"
        " let amount = if ON { amount & !(1 << 63) } else { amount };",
        "totals",
        "before the raise",
    ),
    "flush": Fault(
        "crates/segment/src/codec/integers.rs",
        "out.put_signed(value as i64);",
        "out.put_signed(if ON && value == 50 { 51 } else { value as i64 });",
        "sample readings",
        "after a flush",
    ),
    "apply": Fault(
        "crates/catalog/src/records/tables.rs",
        "database.table_count.saturating_add(1);",
        "database.table_count.saturating_add(1 + u32::from(ON));",
        "catalog",
        "before the raise",
    ),
    "lowering": Fault(
        "crates/catalog/src/draft/lowering.rs",
        "&Lower { level: to }",
        "&Lower { level: Level(to.0 + u16::from(ON)) }",
        "lowering",
        "after the lowering",
    ),
}

VIEWS = {
    "totals": "SELECT id, sum(kw) AS kw, avg(kw) AS mean FROM turbine GROUP BY id",
    "recent": "SELECT count(*) AS n FROM turbine WHERE time > now() - interval '20 seconds'",
    "ages": "SELECT id, now() - max(time) AS age FROM turbine GROUP BY id",
    "any_ten": "SELECT id, kw FROM turbine LIMIT 10",
    "newest": "SELECT id, kw, time FROM turbine ORDER BY time DESC LIMIT 5",
    "spread": "SELECT date_bin(interval '1 minute', time) AS t, stddev(kw) AS s FROM turbine GROUP BY 1",
}


def plant(source: Path) -> None:
    for name, fault in FAULTS.items():
        text = (source / fault.file).read_text()
        if text.count(fault.sound) != 1:
            sys.exit(f"the fault in {name} no longer fits {fault.file}")
        switch = f'std::env::var_os("PLANTED").is_some_and(|it| it == "{name}")'
        faulty = fault.faulty.replace("ON", switch)
        (source / fault.file).write_text(text.replace(fault.sound, faulty))


def build_faulty(binary: Path) -> None:
    files = subprocess.check_output(["git", "ls-files", "-z"], cwd=upgrades.ROOT)
    with (
        tempfile.TemporaryDirectory() as source,
        tempfile.TemporaryDirectory(dir=upgrades.TARGET) as target,
    ):
        copy = ["xargs", "-0", "cp", "--parents", "-t", source]
        subprocess.run(copy, cwd=upgrades.ROOT, input=files, check=True)
        plant(Path(source))
        shutil.move(upgrades.cargo_build(Path(source), Path(target)), binary)


class Production:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        cluster = json.loads((folder / ".windlass/cluster.json").read_text())
        self.token = cluster["token"]
        self.urls = [it["url"] for it in cluster["processes"] if it["role"] == "node"]

    def post(self, path: str, body: str, node: int = 0) -> None:
        url = self.urls[node % len(self.urls)] + path
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(url, body.encode(), headers)
        urllib.request.urlopen(request, timeout=60).close()

    def write(self, turn: int) -> None:
        now = time.time_ns()
        rows = (
            f"turbine,id=t{n} kw={math.sin(turn * n) * 1e3} {now}" for n in range(40)
        )
        self.post("/api/v3/write_lp?db=plant", "\n".join(rows), turn)
        if turn % 200 < len(self.urls):
            self.post("/api/node/flush", "", turn)

    def rehearse(self, command: Path, new: Path, port: int) -> tuple[int, Any]:
        words = [
            "upgrade",
            "rehearse",
            "--json",
            "--binary",
            str(new),
            "--port",
            str(port),
            # On a slow machine, a flush would otherwise come before its stage.
            "--",
            "--flush-interval=1h",
        ]
        done = subprocess.run(
            [command, *words],
            cwd=self.folder,
            capture_output=True,
            text=True,
            check=False,
        )
        return done.returncode, json.loads(done.stdout or "null") or done.stderr


def check(production: Production, args: argparse.Namespace) -> bool:
    passed = []

    def tell(run: str, holds: bool, report: Any) -> None:
        print("ok" if holds else "FAILED", run, "" if holds else report, flush=True)
        passed.append(holds)

    for name, fault in FAULTS.items():
        new = production.folder / name
        new.write_text(f"#!/bin/sh\nPLANTED={name} exec '{args.faulty}' \"$@\"\n")
        new.chmod(0o755)
        status, report = production.rehearse(args.binary, new, args.port + 20)
        changes = report["changes"] if status == 1 else []
        named = [(it["name"], it["stage"]) for it in changes]
        tell(f"{name}: {named}", (fault.name, fault.stage) in named, report)
    for run in range(args.sound):
        status, report = production.rehearse(args.binary, args.binary, args.port + 20)
        tell(f"sound rehearsal {run + 1}", status == 0, report)
    return all(passed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="this checkout's windlass")
    parser.add_argument(
        "--build", action="store_true", help="only put the faulty build at that path"
    )
    parser.add_argument("--faulty", type=Path, help="its build with the faults")
    parser.add_argument("--sound", type=int, default=20, help="sound rehearsals")
    parser.add_argument("--port", type=int, default=18181)
    args = parser.parse_args()
    if args.build:
        return build_faulty(args.binary)
    old = os.environ.get("WINDLASS_PREVIOUS_BINARY") or upgrades.build(upgrades.OLDEST)
    with tempfile.TemporaryDirectory() as folder:
        if not args.faulty:
            args.faulty = Path(folder, "faulty")
            build_faulty(args.faulty)
        args.binary, args.faulty = args.binary.resolve(), args.faulty.resolve()
        words = ["up", "--nodes", "2", "--port", str(args.port)]
        up = subprocess.Popen([old, *words], cwd=folder, stdout=subprocess.PIPE)
        try:
            if not (up.stdout and up.stdout.readline().startswith(b"ready")):
                sys.exit("the previous release did not start")
            production, stop = Production(Path(folder)), threading.Event()
            for turn in range(300):
                production.write(turn)
            for name, text in VIEWS.items():
                query = {"db": "plant", "q": f"CREATE VIEW {name} AS {text}"}
                production.post("/api/v3/query_sql", json.dumps(query))

            def load() -> None:
                for turn in itertools.count(300):
                    if stop.wait(0.05):
                        return
                    production.write(turn)

            writer = threading.Thread(target=load, daemon=True)
            writer.start()
            holds = check(production, args)
            is_loaded = writer.is_alive()
            stop.set()
            writer.join()
        finally:
            up.terminate()
            up.wait()
    sys.exit(0 if holds and is_loaded else "a rehearsal was wrong, or a write failed")


if __name__ == "__main__":
    main()
