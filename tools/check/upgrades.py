#!/usr/bin/env python3
"""Builds the binaries that upgrades are tested with, and upgrades between them under the history checker.

    upgrades.py VERSION BINARY_FOLDER [FLAGS]          every story from that release, with a new seed and those of failed_seeds.txt
    upgrades.py --quick VERSION BINARY_FOLDER [FLAGS]  rolls from that release and back, with a fixed seed
    upgrades.py --env                                  prints the shell's line that names the oldest release to the tests
    upgrades.py --binary VERSION                       builds any release, and prints its path

BINARY_FOLDER holds this checkout's windlass and windlass-check. FLAGS go to `windlass-check upgrade`.
A release is built once from its commit, and kept as target/releases/COMMIT/windlass.
"""

import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
RELEASES = TARGET / "releases"
# The oldest that this checkout rolls from. Tests and bug scripts use it, since many need what it lacks.
OLDEST = "0.8.1"
# A story is a cluster under load. It mostly waits, but needs this much to answer in time.
CORES_PER_STORY = 4
# These have at least 12 nodes, which keep over three cores busy.
LARGE_STORIES = ("lower-amid-faults", "lower")
CORES_PER_LARGE_STORY = 6


@dataclass(frozen=True)
class Run:
    story: str
    flags: tuple[str, ...] = ()

    def __str__(self) -> str:
        return " ".join([self.story, *self.flags])


def commits() -> dict[str, str]:
    """Of each release, by version, oldest first."""
    listed = tomllib.loads((ROOT / "releases.toml").read_text())["release"]
    return {it["version"]: it["commit"] for it in listed}


def share_dependencies(target: Path) -> None:
    """Cargo reuses those that a build asks for in the same version and with the same features."""
    for part in (".fingerprint", "build", "deps"):
        if (TARGET / "debug" / part).exists():
            shutil.copytree(
                TARGET / "debug" / part,
                target / "debug" / part,
                ignore=not_reusable,
                copy_function=link_or_copy,
            )


def not_reusable(folder: str, names: list[str]) -> list[str]:
    """Our own crates, which Cargo would judge by their times alone, and test programs."""
    is_deps = Path(folder).name == "deps"
    return [n for n in names if "windlass" in n or (is_deps and "." not in n)]


def link_or_copy(source: str, copy: str) -> None:
    """The compiler replaces a library whole, where Cargo rewrites its own files in place."""
    if source.endswith((".rlib", ".rmeta", ".a")):
        os.link(source, copy)
    else:
        shutil.copy2(source, copy)


def cargo_build(source: Path, target: Path) -> Path:
    if not (target / "debug").exists():
        share_dependencies(target)
    # Naming an example gives the dependencies the features that they have in a build of the tests.
    selection = ["--workspace", "--bin", "windlass", "--example", "parse_speed"]
    command = ["cargo", "build", "--locked", "--quiet", "--target-dir", str(target)]
    subprocess.run([*command, *selection], cwd=source, check=True)
    return target / "debug" / "windlass"


def build(name: str) -> Path:
    commit = commits()[name]
    binary = RELEASES / commit / "windlass"
    if binary.exists():
        return binary
    binary.parent.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
    # Inside the checkout, the release would take on today's .cargo/config.toml too.
    with (
        tempfile.TemporaryDirectory() as source,
        tempfile.TemporaryDirectory(dir=RELEASES) as target,
    ):
        subprocess.run(["tar", "--extract"], cwd=source, input=archive, check=True)
        cargo_build(Path(source), Path(target)).rename(binary)
    return binary


def every_run() -> list[Run]:
    """The longest first."""
    stories = [*LARGE_STORIES, "roll", "same-level", "stale"]
    stories += ["there-and-back", "race", "judged", "rotate"]
    lines = Path(__file__).with_name("failed_seeds.txt").read_text().splitlines()
    failed = filter(None, (line.partition("#")[0].split() for line in lines))
    again = [Run(story, ("--seed", seed)) for seed, story in failed]
    runs = again + [Run(story) for story in stories]
    return sorted(runs, key=lambda run: stories.index(run.story))


def quick_runs() -> list[Run]:
    """Without faults, no request may fail."""
    stories = [("there-and-back", 1), ("same-level", 1), ("same-level", 0)]
    return [
        Run(story, ("--seed=1", f"--faults-per-stage={faults}"))
        for story, faults in stories
    ]


def tell(run: Run, old: Path, new: Path, flags: list[str], cores: list[int]) -> bool:
    """Runs one story, and prints its output whole."""
    command = [str(new.with_name("windlass-check")), "upgrade", "--stories", run.story]
    command += ["--from", str(old), "--binary", str(new)]
    ran = subprocess.run(
        ["taskset", "-c", ",".join(map(str, cores)), *command, *run.flags, *flags],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    print(f"== {run}\n{ran.stdout.rstrip()}\n== end of {run}\n", flush=True)
    return ran.returncode == 0


def tell_all(runs: list[Run], old: Path, folder: str, flags: list[str]) -> bool:
    large = [run for run in runs if run.story in LARGE_STORIES]
    small = [run for run in runs if run not in large]
    passed = tell_side_by_side(large, CORES_PER_LARGE_STORY, old, folder, flags)
    passed += tell_side_by_side(small, CORES_PER_STORY, old, folder, flags)
    for run, has_passed in zip(large + small, passed, strict=True):
        print("passed:" if has_passed else "FAILED:", run)
    return all(passed)


def tell_side_by_side(
    runs: list[Run], cores_each: int, old: Path, folder: str, flags: list[str]
) -> list[bool]:
    new = Path(folder, "windlass").resolve()
    cores, free = sorted(os.sched_getaffinity(0)), SimpleQueue[list[int]]()
    at_once = max(1, min(len(runs), len(cores) // cores_each))
    for first in range(at_once):
        free.put(cores[first::at_once])

    def on_own_cores(run: Run) -> bool:
        own = free.get()
        try:
            return tell(run, old, new, flags, own)
        finally:
            free.put(own)

    with ThreadPoolExecutor(at_once) as tellers:
        return list(tellers.map(on_own_cores, runs))


def main(arguments: list[str]) -> int:
    match arguments:
        case ["--env"]:
            binary = shlex.quote(str(build(OLDEST)))
            print(f"export WINDLASS_PREVIOUS_BINARY={binary}")
        case ["--binary", version] if version in commits():
            print(build(version))
        case ["--quick", version, folder, *flags] if version in commits():
            return int(not tell_all(quick_runs(), build(version), folder, flags))
        case [version, folder, *flags] if version in commits():
            return int(not tell_all(every_run(), build(version), folder, flags))
        case _:
            sys.exit(__doc__)
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
