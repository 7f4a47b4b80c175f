#!/usr/bin/env python3
"""Builds the binaries that upgrades are tested with, and upgrades between them under the history checker.

    upgrades.py BINARY_FOLDER [FLAGS]          every story, with a new seed and with those of failed_seeds.txt
    upgrades.py --quick BINARY_FOLDER [FLAGS]  rolls from the last two releases and back, with a fixed seed
    upgrades.py --build                        builds the releases that this checkout rolls from
    upgrades.py --env                          builds them, and prints the shell's lines that name them to the tests
    upgrades.py --binary VERSION               builds any release, and prints its path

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
from dataclasses import dataclass, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
RELEASES = TARGET / "releases"
# A story is a cluster under load. It mostly waits, but needs this much to answer in time.
CORES_PER_STORY = 4
# How many releases a roll may start from.
WINDOW = 3
THIS = "this build"


@dataclass(frozen=True)
class Run:
    story: str
    # The names of the binaries, oldest first.
    way: tuple[str, ...]
    flags: tuple[str, ...] = ()

    def __str__(self) -> str:
        return " ".join([f"{self.story},", " to ".join(self.way), *self.flags])


@dataclass(frozen=True)
class Release:
    commit: str
    level: int


def releases() -> dict[str, Release]:
    """By version, oldest first."""
    listed = tomllib.loads((ROOT / "releases.toml").read_text())["release"]
    return {it["version"]: Release(it["commit"], it["level"]) for it in listed}


def window() -> list[str]:
    """The releases that this checkout rolls from, oldest first."""
    package = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]
    return [it for it in releases() if it != package["version"]][-WINDOW:]


def outgrown() -> list[str]:
    """Those of them from which a roll ends in a raise of the level."""
    newest = max(release.level for release in releases().values())
    return [version for version in window() if releases()[version].level < newest]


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
    commit = releases()[name].commit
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


def build_all(names: list[str]) -> dict[str, Path]:
    with ThreadPoolExecutor(len(names)) as builders:
        return dict(zip(names, builders.map(build, names)))


def variable(name: str) -> str:
    """Such as WINDLASS_0_6_BINARY."""
    middle = "_".join(name.split(".")[:2])
    return f"WINDLASS_{middle}_BINARY"


def every_run() -> list[Run]:
    """The longest first."""
    last = (outgrown()[-1], THIS)
    runs = [Run(story, last) for story in ("lower-amid-faults", "lower")]
    runs += [Run("lineage", (*window(), THIS))]
    runs += [Run("roll", (version, THIS)) for version in outgrown()]
    runs += [Run("same-level", (window()[-1], THIS))]
    runs += [Run(story, last) for story in ("stale", "race", "judged")]
    runs.append(Run("rotate", (THIS, THIS)))
    lines = Path(__file__).with_name("failed_seeds.txt").read_text().splitlines()
    again = []
    for seed, story in filter(None, (line.partition("#")[0].split() for line in lines)):
        of_story = [run for run in runs if run.story == story]
        assert of_story, f"failed_seeds.txt names the unknown story {story}"
        again += [replace(run, flags=("--seed", seed)) for run in of_story]
    return again + runs


def quick_runs() -> list[Run]:
    """The roll from the earlier release is amid faults."""
    return [
        Run("same-level", (version, THIS), ("--seed=1", f"--faults-per-stage={faults}"))
        for version, faults in zip(window()[-2:], (1, 0))
    ]


def tell(run: Run, binaries: dict[str, Path], flags: list[str]) -> bool:
    """Runs one story, and prints its output whole."""
    old, *through, new = (str(binaries[name]) for name in run.way)
    check = str(binaries[THIS].with_name("windlass-check"))
    command = [check, "upgrade", "--stories", run.story, "--from", old, "--binary", new]
    command += ["--through", ",".join(through)] if through else []
    ran = subprocess.run(
        [*command, *run.flags, *flags],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    print(f"== {run}\n{ran.stdout.rstrip()}\n== end of {run}\n", flush=True)
    return ran.returncode == 0


def tell_all(runs: list[Run], folder: str, flags: list[str]) -> bool:
    binaries = build_all(sorted({name for run in runs for name in run.way} - {THIS}))
    binaries[THIS] = Path(folder, "windlass").resolve()
    cores = len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(max(1, cores // CORES_PER_STORY)) as tellers:
        passed = list(tellers.map(lambda run: tell(run, binaries, flags), runs))
    for run, has_passed in zip(runs, passed):
        print("passed:" if has_passed else "FAILED:", run)
    return all(passed)


def main(arguments: list[str]) -> int:
    match arguments:
        case ["--build"]:
            build_all(window())
        case ["--env"]:
            for name, binary in build_all(window()).items():
                print(f"export {variable(name)}={shlex.quote(str(binary))}")
        case ["--binary", version] if version in releases():
            print(build(version))
        case ["--quick", folder, *flags]:
            return int(not tell_all(quick_runs(), folder, flags))
        case [folder, *flags] if not folder.startswith("-"):
            return int(not tell_all(every_run(), folder, flags))
        case _:
            sys.exit(__doc__)
    return 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
