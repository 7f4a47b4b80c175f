"""Times the CPU for a stream of large synced appends that nobody reads, as a replica takes at saturation.

Usage: python3 streaming.py FOLDER
"""

import mmap
import os
import sys
import tempfile
import time

SIZE = 1 << 20
WRITES_PER_FILE = 32
FILES = 48
UNCACHE_STEP = 2 << 20
BODY = os.urandom(SIZE)
ALIGNED = mmap.mmap(-1, SIZE)


def cached(path: str) -> None:
    fd = os.open(path, os.O_WRONLY | os.O_CREAT)
    for _ in range(WRITES_PER_FILE):
        os.write(fd, BODY)
        os.fdatasync(fd)
    os.close(fd)


def dropped_after_sync(path: str) -> None:
    fd = os.open(path, os.O_WRONLY | os.O_CREAT)
    for end in range(SIZE, SIZE * WRITES_PER_FILE + 1, SIZE):
        os.write(fd, BODY)
        os.fdatasync(fd)
        if end % UNCACHE_STEP == 0:
            os.posix_fadvise(
                fd, end - UNCACHE_STEP, UNCACHE_STEP, os.POSIX_FADV_DONTNEED
            )
    os.close(fd)


def direct(path: str) -> None:
    """Records are not aligned, so each is first copied to a buffer that is."""
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    for _ in range(WRITES_PER_FILE):
        ALIGNED[:] = BODY
        os.write(fd, ALIGNED)
        os.fdatasync(fd)
    os.close(fd)


def main() -> None:
    for fill in [cached, dropped_after_sync, direct] * 3:
        with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
            began = time.process_time()
            for number in range(FILES):
                fill(f"{folder}/{number}")
            gigabytes = SIZE * WRITES_PER_FILE * FILES / 1e9
            print(
                f"{fill.__name__}: {(time.process_time() - began) / gigabytes:.2f} CPU-seconds a gigabyte"
            )
        time.sleep(3)


if __name__ == "__main__":
    main()
