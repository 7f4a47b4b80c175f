"""Times one durable 100 KiB write round the page cache, by how its file was prepared and how it is synced.

The ways take turns write by write, so that a drifting machine treats them alike.

Usage: python3 syncs.py FOLDER
"""

import mmap
import os
import resource
import statistics
import sys
import tempfile
import time
from dataclasses import dataclass, field

WRITES = 320
SIZE = 25 * 4096
AHEAD = 10 * SIZE
MEMORY = memoryview(mmap.mmap(-1, SIZE + AHEAD))  # Page-aligned, as O_DIRECT needs.


@dataclass
class Way:
    prepared: str
    is_one_call: bool
    fd: int = -1
    walls: list[float] = field(default_factory=list)
    cpu: float = 0
    switches: int = 0

    def open(self, path: str) -> None:
        self.fd = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        if self.prepared == "allocated":
            os.posix_fallocate(self.fd, 0, WRITES * SIZE)
        if self.prepared == "recycled":
            for _ in range(WRITES):
                os.write(self.fd, MEMORY[:SIZE])
        os.fsync(self.fd)

    def write(self, n: int) -> None:
        data = (
            MEMORY if self.prepared == "zeros ahead" and n % 11 == 0 else MEMORY[:SIZE]
        )
        wall, cpu, switches = time.perf_counter(), time.process_time(), waits()
        os.pwritev(self.fd, [data], n * SIZE, os.RWF_DSYNC if self.is_one_call else 0)
        if not self.is_one_call:
            os.fdatasync(self.fd)
        self.walls.append(time.perf_counter() - wall)
        self.cpu += time.process_time() - cpu
        self.switches += waits() - switches


def waits() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw


def main() -> None:
    MEMORY[:SIZE] = os.urandom(SIZE)
    ways = [
        Way(it, one)
        for it in ("appended", "allocated", "zeros ahead", "recycled")
        for one in (False, True)
    ]
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        for number, way in enumerate(ways):
            way.open(f"{folder}/{number}")
        for n in range(WRITES):
            for way in ways:
                way.write(n)
                time.sleep(0.002)
    for way in ways:
        name = f"{way.prepared}, {'RWF_DSYNC' if way.is_one_call else 'fdatasync'}"
        median, cpu = statistics.median(way.walls) * 1e6, way.cpu / WRITES * 1e6
        print(
            f"{name}: median {median:.0f} µs, {cpu:.0f} µs CPU, {way.switches / WRITES:.1f} waits"
        )


if __name__ == "__main__":
    main()
