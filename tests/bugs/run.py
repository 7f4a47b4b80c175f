#!/usr/bin/env python3
"""Runs the scripts that show bugs, side by side, each in a network namespace of its own. Needs root and `ip`.

    run.py                      every script but the heavy ones
    run.py store sql/join       those whose AREA/NAME holds one of these words
    run.py --kind loss,leak     those of these kinds
    run.py --gated              those that the gate runs: the fixed losses, leaks and wrong answers
    run.py --ungated            all the others
    run.py --control            with each trigger left out, so that all must hold

A bug that open.txt lists must show. Every other script must hold. README.md says what the scripts need.
"""

from __future__ import annotations

import argparse
import contextlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from finding import SHOWS

HERE = Path(__file__).resolve().parent
WORST_KINDS = {"loss", "leak", "wrong"}
KINDS = WORST_KINDS | {"outage", "other"}
LAST_CHARACTERS = 800
RUNNING: set[int] = set()


def name_of(script: Path) -> str:
    return f"{script.parent.name}/{script.stem.removeprefix('bug_')}"


def listed(file: str) -> set[str]:
    return {line for line in (HERE / file).read_text().splitlines() if line and not line.startswith("#")}


def check_lists(scripts: list[Path]) -> None:
    """The known issues link to the script of each open bug, and to no other. The README has the worst kinds. The journal names every script."""
    if unknown := (listed("open.txt") | listed("heavy.txt") | listed("slow.txt")) - set(map(name_of, scripts)):
        sys.exit(f"there is no script for {sorted(unknown)}")
    if odd := [name_of(it) for it in scripts if kind_of(it) not in KINDS]:
        sys.exit(f"these are of no known kind: {odd}")
    journal = "".join(f"{it.name}\n{it.read_text()}" for it in (HERE.parents[1] / "journal").rglob("*.md"))
    if untold := [name_of(it) for it in scripts if it.stem.removeprefix("bug_") not in journal]:
        sys.exit(f"the journal has no story of {untold}")
    worst = {name_of(it) for it in scripts if kind_of(it) in WORST_KINDS}
    for page, expected in (("README.md", listed("open.txt") & worst), ("docs/known-issues.md", listed("open.txt") - worst)):
        links = re.findall(r"tests/bugs/(\w+/bug_\w+\.py)\)", (HERE.parents[1] / page).read_text())
        if differing := {name_of(Path(it)) for it in links} ^ expected:
            sys.exit(f"open.txt and the known issues of {page} differ in {sorted(differing)}")


def kind_of(script: Path) -> str:
    return re.findall(r"^Kind: (\w+)", script.read_text(), re.MULTILINE)[0]


def is_gated(script: Path) -> bool:
    return kind_of(script) in WORST_KINDS and name_of(script) not in listed("open.txt")


def end_group(group: int) -> None:
    RUNNING.discard(group)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(group, signal.SIGKILL)


def stop(number: int, _frame: object) -> None:
    for group in list(RUNNING):
        end_group(group)
    os._exit(128 + number)


def log_of(script: Path, folder: Path) -> Path:
    return folder / f"{name_of(script).replace('/', '-')}.log"


def outcome(script: Path, args: argparse.Namespace) -> str:
    log = log_of(script, args.logs)
    process_logs = log.with_suffix(".processes").resolve()
    process_logs.unlink(missing_ok=True)
    argv = [HERE.parent / "own-network", sys.executable, script, *["--control"] * args.control]
    started = time.monotonic()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch, log.open("w") as output:
        env = os.environ | {"PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1", "PYTHONUNBUFFERED": "1", "TMPDIR": scratch}
        env["PROCESS_LOGS"] = str(process_logs)
        child = subprocess.Popen(argv, env=env, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
        RUNNING.add(child.pid)
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(args.limit)
        status = child.returncode
        end_group(child.pid)
        child.wait()
    last = log.read_text(errors="replace").strip().rsplit("\n", 1)[-1]
    word = {0: "holds", SHOWS: "BUG", None: "TIMED OUT"}.get(status, "SCRIPT FAILED")
    is_open = not args.control and name_of(script) in listed("open.txt")
    print(f"{word} {name_of(script)} ({time.monotonic() - started:.0f} s{', open' * is_open}): {last[:240]}", flush=True)
    if status != (SHOWS if is_open else 0):
        return "failed"
    process_logs.unlink(missing_ok=True)
    return "open" if is_open else "passed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--kind", help="loss, leak, wrong, outage or other, with commas between")
    parser.add_argument("--gated", action="store_const", const=True, help="only the fixed losses, leaks and wrong answers")
    parser.add_argument("--ungated", action="store_const", const=False, dest="gated", help="only the others")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--limit", type=int, default=900, help="seconds for one script")
    parser.add_argument("--logs", type=Path, help="folder for each script's whole output")
    parser.add_argument("--heavy", action="store_true", help="only those that heavy.txt lists")
    parser.add_argument("--check-lists", action="store_true", help="run nothing, and compare open.txt with the known issues")
    args = parser.parse_args()
    # A background job starts with some of these ignored, and the programs under test would inherit that.
    for number in (signal.SIGINT, signal.SIGHUP, signal.SIGTERM):
        signal.signal(number, stop)
    scripts = sorted(HERE.glob("*/bug_*.py"))
    if args.check_lists:
        return check_lists(scripts)
    args.logs = args.logs or Path(tempfile.mkdtemp(prefix="windlass-bugs-"))
    args.logs.mkdir(parents=True, exist_ok=True)
    if args.heavy or not args.words:
        scripts = [it for it in scripts if (name_of(it) in listed("heavy.txt")) == args.heavy]
    scripts = [it for it in scripts if not args.words or any(word in name_of(it) for word in args.words)]
    scripts = [it for it in scripts if not args.kind or kind_of(it) in args.kind.split(",")]
    scripts = [it for it in scripts if args.gated in (None, is_gated(it))]
    scripts.sort(key=lambda it: name_of(it) not in listed("slow.txt"))
    with ThreadPoolExecutor(args.jobs) as pool:
        outcomes = list(pool.map(lambda script: outcome(script, args), scripts))
    counts = Counter(outcomes)
    for script in (script for script, word in zip(scripts, outcomes) if word == "failed"):
        print(f"FAILED {name_of(script)}, ending with:\n{log_of(script, args.logs).read_text(errors='replace')[-LAST_CHARACTERS:]}")
    print(f"whole outputs are in {args.logs}\n{counts['open']} open bugs showed, as expected")
    print(f"{counts['passed']} passed, {counts['failed']} failed")
    sys.exit(0 if scripts and not counts["failed"] else 1)


if __name__ == "__main__":
    main()
