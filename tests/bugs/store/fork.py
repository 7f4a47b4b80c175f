"""The story of a first ring that accepts a loss while the ring that its groups had passed to is away."""

import signal
import time

from rig import Store, need, soon, start_all


def lose_first_ring(processes: Store, *, retires: bool = True, pauses: bool = False) -> dict[str, bytes]:
    """The story up to where the loss is to be accepted."""
    ring = list(processes.all)
    ring[0].save("catalog/first", b"first")
    time.sleep(1)
    copy = ring[2].copy_disk(processes.folder / "copy")
    start_all(other := processes.add("---"))
    retired = ring[:2] if retires else []
    for process in retired:
        other[0].retire(process)
    need(soon(lambda: all(it.why().startswith("retired") for it in retired), 120), "the processes are not retired")
    other[0].save("catalog/key", b"body")
    objects = {"catalog/key": b"body", f"{processes.key_folder_on(4, other[0])}first": b"first"}
    time.sleep(1)
    for process in other:
        if pauses:
            process.send(signal.SIGSTOP)
        else:
            process.stop()
    for process in ring:
        process.stop()
        process.wipe()
    copy.rename(ring[2].dir)
    return objects


def fork(processes: Store, *, retires: bool = True, pauses: bool = False) -> dict[str, bytes]:
    """Leaves the second ring stopped or paused. Returns the objects that were put before the loss, one of them in a group of that ring's own."""
    objects = lose_first_ring(processes, retires=retires, pauses=pauses)
    start_all(processes.rings[0], "--accept-loss")
    processes[0].save("data/since/key", b"body")
    return objects
