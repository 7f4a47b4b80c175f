#!/usr/bin/env python3
"""Takes each safety rule out of the product in turn, and fails unless the simulation notices every one.

A rule is marked in the source with `obeys("its name")`. One build serves for all of them. The staged races come first,
and random seeds are tried only if none of those fails.
"""

import argparse
import json
import os
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

# The races take seconds. One that spins for want of a rule may also fill the memory.
RACES_SECONDS = 90

ROOT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Programs:
    races: list[str]
    seeds: str


def marked_rules() -> list[str]:
    sources = (path.read_text() for path in ROOT.glob("crates/*/src/**/*.rs"))
    code = (re.sub(r"(?m)^\s*//.*", "", source) for source in sources)
    return sorted(
        {name for text in code for name in re.findall(r'\bobeys\(\s*"([^"]+)"', text)}
    )


def build() -> Programs:
    """In a folder of its own, so that nothing else can pick up a crate whose rules come out."""
    target = Path(
        os.environ.get("CARGO_TARGET_DIR", ROOT / "target"), "removable-rules"
    )
    command = [
        "cargo",
        "build",
        "--quiet",
        "--message-format=json-render-diagnostics",
        f"--target-dir={target}",
    ]
    selection = [
        "--package=windlass-sim",
        "--features=windlass-sim/removable-rules",
        "--package=windlass-shard",
        "--bins",
        "--test=shard",
        "--test=sim",
    ]
    output = subprocess.run(
        command + selection, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True
    ).stdout
    built = {
        it["target"]["name"]: it["executable"]
        for it in map(json.loads, output.splitlines())
        if it.get("executable")
    }
    return Programs(races=[built["sim"], built["shard"]], seeds=built["windlass-sim"])


def run_without(
    rule: str, *command: str, seconds: int | None = None
) -> subprocess.CompletedProcess[str]:
    environment = {**os.environ, "WINDLASS_SIM_WITHOUT": rule}
    return subprocess.run(
        command,
        env=environment,
        capture_output=True,
        text=True,
        check=False,
        timeout=seconds,
    )


def failing_races(programs: Programs, rule: str) -> list[str]:
    """Those of the first test program that has any."""
    for program in programs.races:
        try:
            done = run_without(
                rule,
                program,
                "--test-threads=1",
                "--skip=seeds::",
                seconds=RACES_SECONDS,
            )
        except subprocess.TimeoutExpired:
            # That is no proof: the machine may only be slow.
            continue
        if "test result:" not in done.stdout:
            sys.exit(f"{program} did not finish without `{rule}`:\n{done.stderr}")
        if failed := re.findall(
            r"(?m)^test (?:\w+::)+(\w+) \.\.\. FAILED", done.stdout
        ):
            return sorted(failed)
    return []


def failing_seeds(
    programs: Programs, rule: str, count: int, enough: int
) -> Counter[str]:
    """How many seeds fail, by their first complaint."""
    done = run_without(
        rule,
        programs.seeds,
        f"--count={count}",
        f"--max-failures={enough}",
        "--threads=1",
    )
    complaints = dict(
        reversed(re.findall(r"(?m)^seed (\d+): (?:at \S+ )?([^:\n]*)", done.stdout))
    )
    return Counter(re.sub(r" \d+", "", complaint) for complaint in complaints.values())


def is_noticed(programs: Programs, rule: str, options: argparse.Namespace) -> bool:
    races, seeds = failing_races(programs, rule), "not tried"
    noticed = bool(races)
    if options.all or not noticed:
        failures = failing_seeds(
            programs, rule, options.seeds, options.seeds if options.all else 1
        )
        seeds = (
            ", ".join(f"{kind}: {count}" for kind, count in failures.most_common())
            or "none"
        )
        noticed |= bool(failures)
    print(f"| {rule} | {', '.join(races) or 'none'} | {seeds} |", flush=True)
    return noticed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "words", nargs="*", help="only the rules whose names contain one of these"
    )
    parser.add_argument(
        "--seeds", type=int, default=2000, help="the most random seeds for each rule"
    )
    parser.add_argument(
        "--all",
        action="store_true",
        help="run every seed for every rule, and count the failures",
    )
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    rules = [
        rule
        for rule in marked_rules()
        if any(word in rule for word in options.words or [""])
    ]
    if not rules:
        sys.exit("no such rule")
    programs = build()
    # A race or a seed that always fails would seem to notice everything.
    seeds = run_without(
        "", programs.seeds, f"--count={options.seeds}", f"--threads={options.jobs}"
    )
    if seeds.returncode != 0:
        sys.exit(f"seeds fail with every rule in place:\n{seeds.stdout}")
    if broken := failing_races(programs, ""):
        sys.exit(f"these fail with every rule in place: {', '.join(broken)}")
    print(
        "| Rule removed | Staged races that fail | Random seeds that fail |\n|---|---|---|",
        flush=True,
    )
    with ThreadPoolExecutor(options.jobs) as pool:
        noticed = list(
            pool.map(lambda rule: is_noticed(programs, rule, options), rules)
        )
    if missed := [rule for rule, seen in zip(rules, noticed, strict=True) if not seen]:
        sys.exit(f"nothing noticed the removal of: {'; '.join(missed)}")


if __name__ == "__main__":
    main()
