"""The story of a disk that comes back with a put which an accepted loss has left out of the log."""

import signal
import time

from finding import CONTROL
from rig import need, soon, start_all, store, until_ready

KEY = "catalog/key"


def values_after_a_gap(*, is_replaced: bool) -> list[bytes]:
    """The key's value under each leader. Meanwhile the disk's process runs on a copy of it, or `is_replaced` by an empty one."""
    with store("---") as processes:
        first, returning, third = processes.all
        first.save(KEY, b"old")
        first.save(KEY, b"new")
        first.save("catalog/later", b"later")
        time.sleep(1)
        returning.stop(signal.SIGTERM)
        volume = returning.copy_disk(returning.dir.with_suffix(".volume"))
        if is_replaced:
            returning.wipe()
        start_all([returning])
        time.sleep(1)
        for process in processes.all:
            process.send(signal.SIGSTOP)
        for process in processes.all:
            process.stop()
        for process in [] if CONTROL else processes.all:
            for path in process.dir.glob("group-0/*"):
                if (at := path.read_bytes().rfind(KEY.encode())) >= 0:
                    with path.open("r+b") as file:
                        file.seek(at)
                        file.write(b"C")
        start_all(processes.all, *([] if CONTROL else ["--accept-loss"]))
        values: list[bytes] = []

        def read() -> bool:
            status, body = next(it for it in processes.all if it.alive()).get(KEY)
            values.extend([body] if status == 200 else [])
            return status == 200

        need(soon(read, 20), "the store does not serve")
        returning.stop(signal.SIGTERM)
        returning.wipe()
        volume.rename(returning.dir)
        returning.start()
        soon(lambda: returning.ready() or not returning.alive(), 15)
        if returning.ready():
            # Process 2 misses a put, so that only process 1 can follow process 0 as the leader.
            processes.cut(first, third)
            first.save("catalog/other", b"other")
            first.stop()
            processes.heal()
            need(soon(read, 20), "two processes do not serve")
            first.start()
            until_ready(processes.all)
            returning.stop(signal.SIGTERM)
            need(soon(read, 20), "the other two do not serve")
    return values
