#!/usr/bin/env python3
"""Upgrades from every earlier release in releases.toml to this checkout, under the history checker.

Usage: tools/check/upgrades.py BINARY_FOLDER [FLAGS FOR windlass-check upgrade]

BINARY_FOLDER holds this checkout's windlass and windlass-check. Each release is built once from its
commit and kept as target/releases/COMMIT/windlass.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RELEASES = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "releases"


def build(commit: str) -> Path:
    binary = RELEASES / commit / "windlass"
    if binary.exists():
        return binary
    # Cargo judges sources by their times and not their folder, so this must not be the checkout's target,
    # and the files must be newer than the last release built here.
    target = RELEASES / "target"
    with tempfile.TemporaryDirectory() as source:
        archive = subprocess.run(
            ["git", "archive", commit], cwd=ROOT, stdout=subprocess.PIPE, check=True
        )
        subprocess.run(
            ["tar", "--extract", "--touch"],
            cwd=source,
            input=archive.stdout,
            check=True,
        )
        command = [
            "cargo",
            "build",
            "--locked",
            "--bin",
            "windlass",
            "--target-dir",
            str(target),
        ]
        subprocess.run(command, cwd=source, check=True)
    binary.parent.mkdir(parents=True, exist_ok=True)
    return Path(shutil.move(target / "debug" / "windlass", binary))


def main(folder: Path, flags: list[str]) -> int:
    releases = tomllib.loads((ROOT / "releases.toml").read_text())["release"]
    workspace = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]
    failed = False
    for release in releases:
        if release["version"] == workspace["package"]["version"]:
            continue
        print(f"== from {release['version']}", flush=True)
        old = build(release["commit"])
        command = [
            str(folder / "windlass-check"),
            "upgrade",
            "--from",
            str(old),
            *flags,
        ]
        failed |= subprocess.run(command, check=False).returncode != 0
    return int(failed)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    sys.exit(main(Path(sys.argv[1]), sys.argv[2:]))
