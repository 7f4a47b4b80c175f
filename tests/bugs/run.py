#!/usr/bin/env python3
"""Runs the scripts that show the known bugs, side by side, each in a network namespace of its own. Needs root and `ip`.

    run.py                      every script
    run.py store sql/join       those whose AREA/NAME holds one of these words
    run.py --kind loss,leak     those of these kinds
    run.py --control            with each trigger left out, so that all must hold

README.md lists the variables and packages that the scripts need.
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
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from finding import SHOWS

HERE = Path(__file__).resolve().parent
IN_OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def name_of(script: Path) -> str:
    return f"{script.parent.name}/{script.stem.removeprefix('bug_')}"


def kind_of(script: Path) -> str:
    return re.findall(r"^Kind: (\w+)", script.read_text(), re.MULTILINE)[0]


def passes(script: Path, args: argparse.Namespace) -> bool:
    log = args.logs / f"{name_of(script).replace('/', '-')}.log"
    argv = [*IN_OWN_NETWORK, sys.executable, script, *["--control"] * args.control]
    started = time.monotonic()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch, log.open("w") as output:
        env = os.environ | {"PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1", "PYTHONUNBUFFERED": "1", "TMPDIR": scratch}
        child = subprocess.Popen(argv, env=env, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(args.limit)
        status = child.returncode
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()
    last = log.read_text(errors="replace").strip().rsplit("\n", 1)[-1]
    word = {0: "holds", SHOWS: "BUG", None: "TIMED OUT"}.get(status, "SCRIPT FAILED")
    print(f"{word} {name_of(script)} ({time.monotonic() - started:.0f} s): {last[:240]}", flush=True)
    return status == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--kind", help="loss, leak, wrong, outage or other, with commas between")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--limit", type=int, default=900, help="seconds for one script")
    parser.add_argument("--logs", type=Path, help="folder for each script's whole output")
    parser.add_argument("--folder", type=Path, default=HERE, help="holds AREA/bug_NAME.py")
    args = parser.parse_args()
    # A background job starts with these ignored, and the programs under test would inherit that.
    for number in (signal.SIGINT, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    args.logs = args.logs or Path(tempfile.mkdtemp(prefix="windlass-bugs-"))
    args.logs.mkdir(parents=True, exist_ok=True)
    scripts = [it for it in sorted(args.folder.glob("*/bug_*.py")) if not args.words or any(word in name_of(it) for word in args.words)]
    scripts = [it for it in scripts if not args.kind or kind_of(it) in args.kind.split(",")]
    with ThreadPoolExecutor(args.jobs) as pool:
        passed = sum(pool.map(lambda script: passes(script, args), scripts))
    print(f"whole outputs are in {args.logs}\n{passed} passed, {len(scripts) - passed} failed")
    sys.exit(0 if scripts and passed == len(scripts) else 1)


if __name__ == "__main__":
    main()
