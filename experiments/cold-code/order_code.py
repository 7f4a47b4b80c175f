#!/usr/bin/env python3
"""Writes `target/hot_code.ld`, which has the linker put the functions that a busy cluster runs side by side.

Run `cargo build --release --workspace` first. This runs the mix under `perf`, and passes its arguments on to it.
To use the result, link the binary with `-C link-arg=-Ttarget/hot_code.ld`.
"""

import re
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
RELEASE = ROOT / "target/release"
SECONDS = 70
# A function with fewer samples runs too seldom to be worth its room.
MIN_SAMPLES = 6
# Instances of a generic function differ only by a hash that the next build may change, so all of a crate's are
# placed together. They are left out if they bring more bytes than this for each sample.
MAX_BYTES_PER_SAMPLE = 400
BINARY = "windlass"


def output(*command: str | Path) -> list[str]:
    return subprocess.run(
        command, check=True, capture_output=True, text=True
    ).stdout.splitlines()


def sample(flags: list[str]) -> Counter[str]:
    """Samples of the nodes and the store, by mangled name."""
    mix = [
        "run",
        "--scale",
        "1",
        "--duration",
        f"{SECONDS}s",
        "--history-interval",
        "20m",
        "--audit-every",
        "0",
    ]
    with tempfile.NamedTemporaryFile() as data:
        with subprocess.Popen(
            [RELEASE / "windlass-load", *mix, *flags], stderr=subprocess.PIPE, text=True
        ) as load:
            assert load.stderr is not None
            if not any("preloaded the history" in line for line in load.stderr):
                sys.exit("the mix did not start")
            time.sleep(10)
            processes = output(
                "pgrep", "-d,", "-f", f"^{RELEASE / BINARY} (serve|store) "
            )[0]
            record = [
                "perf",
                "record",
                "-F",
                "9999",
                "-e",
                "cpu-clock:u",
                "-o",
                data.name,
                "-p",
                processes,
            ]
            output(*record, "sleep", str(SECONDS - 5))
            load.communicate()
        report = output(
            "perf",
            "report",
            "-i",
            data.name,
            "--no-demangle",
            "-s",
            "sym",
            "-F",
            "sample,sym",
        )
    rows = (line.split() for line in report if "[.]" in line)
    return Counter({row[2]: int(row[0]) for row in rows})


def without_hashes(symbol: str) -> str:
    return re.sub(r"17h[0-9a-f]{16}E.*|\.llvm\.\d+$", "*", symbol)


def functions(*files: Path) -> dict[str, int]:
    """The size of each."""
    rows = (
        line.split() for line in output("nm", "--defined-only", "--print-size", *files)
    )
    return {
        row[3]: int(row[1], 16) for row in rows if len(row) == 4 and row[2] in "tTW"
    }


def choose(samples: Counter[str]) -> dict[str, list[str]]:
    """For each crate, the patterns of its hot functions."""
    sizes = functions(RELEASE / BINARY)
    standard = Path(output("rustc", "--print", "target-libdir")[0])
    crate_of = {}
    for library in [*RELEASE.glob("deps/*.rlib"), *standard.glob("*.rlib")]:
        crate_of.update(
            dict.fromkeys(functions(library), library.name.rsplit("-", 1)[0])
        )
    size: Counter[tuple[str, str]] = Counter()
    heat: Counter[tuple[str, str]] = Counter()
    for symbol, length in sizes.items():
        key = (crate_of.get(symbol, BINARY), without_hashes(symbol))
        size[key] += length
        heat[key] += samples[symbol]
    chosen = defaultdict(list)
    for (crate, pattern), count in sorted(heat.items()):
        if count >= max(MIN_SAMPLES, size[crate, pattern] / MAX_BYTES_PER_SAMPLE):
            chosen[crate].append(pattern)
    keys = [
        (crate, pattern) for crate, patterns in chosen.items() for pattern in patterns
    ]
    share = sum(heat[key] for key in keys) / heat.total()
    print(
        f"{len(keys)} patterns, {sum(size[key] for key in keys)} bytes, {share:.1%} of the samples"
    )
    return chosen


def script(chosen: dict[str, list[str]]) -> str:
    lines = ["/* A name that no longer exists does no harm. */"]
    lines += ["SECTIONS { .text.hot : {"]
    for crate, patterns in chosen.items():
        files = f"*/{crate}-*.o" if crate == BINARY else f"*/{crate}-*.rlib:*"
        lines += [f"{files}(", *(f"  .text.{pattern}" for pattern in patterns), ")"]
    return "\n".join([*lines, "} } INSERT BEFORE .text;", ""])


if __name__ == "__main__":
    (ROOT / "target/hot_code.ld").write_text(script(choose(sample(sys.argv[1:]))))
