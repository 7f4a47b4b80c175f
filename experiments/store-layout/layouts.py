"""Times one durable write of a WAL-sized body under each way of laying a replica's files out.

Usage: python3 layouts.py FOLDER
"""

import mmap
import os
import sys
import tempfile
import time
from collections.abc import Callable

WRITES = 400
SIZE = 17 * 4096
HEAD = bytes(100)
BODY = mmap.mmap(-1, SIZE)  # Page-aligned, as O_DIRECT needs.

Write = Callable[[int], None]


def create(path: str, flags: int = 0) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT | flags)


def append(fd: int, data: bytes | mmap.mmap) -> None:
    os.write(fd, data)
    os.fdatasync(fd)


def file_per_body(folder: str) -> Write:
    log, directory = create(f"{folder}/log"), os.open(folder, os.O_RDONLY)

    def write(n: int) -> None:
        fd = create(f"{folder}/{n}")
        append(fd, BODY)
        os.close(fd)
        os.fsync(directory)
        append(log, HEAD)

    return write


def bodies_beside_log(folder: str) -> Write:
    log, bodies = create(f"{folder}/log"), create(f"{folder}/bodies")

    def write(_: int) -> None:
        append(bodies, BODY)
        append(log, HEAD)

    return write


def bodies_in_log(folder: str) -> Write:
    log = create(f"{folder}/log")
    return lambda _: append(log, BODY)


def recycled(folder: str, flags: int = 0) -> Write:
    old = create(f"{folder}/log")
    for _ in range(WRITES):
        os.write(old, BODY)
    os.fsync(old)
    log = create(f"{folder}/log", flags)
    return lambda _: append(log, BODY)


def recycled_direct(folder: str) -> Write:
    return recycled(folder, os.O_DIRECT)


def main() -> None:
    BODY.write(os.urandom(SIZE))
    layouts: list[Callable[[str], Write]] = [
        file_per_body,
        bodies_beside_log,
        bodies_in_log,
        recycled,
        recycled_direct,
    ]
    for layout in layouts * 3:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
            write = layout(folder)
            wall = cpu = 0.0
            for n in range(WRITES):
                began = time.perf_counter(), time.process_time()
                write(n)
                wall += time.perf_counter() - began[0]
                cpu += time.process_time() - began[1]
                time.sleep(0.003)
            scale = 1e6 / WRITES
            print(f"{layout.__name__}: {wall * scale:.0f} µs, {cpu * scale:.0f} µs CPU")


if __name__ == "__main__":
    main()
