"""For record_stored.py: stores of past releases, most of them after a loss that 0.5.0 accepted. Each story returns its archive's notes."""

from __future__ import annotations

import os
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from rigs import rig_of

rig = rig_of("store")
need, soon, store, until_ready = rig.need, rig.soon, rig.store, rig.until_ready
Binaries = Callable[[str], Path]


def start_with(binary: Path) -> None:
    """For the processes that start from now on."""
    os.environ["WINDLASS_BINARY"] = str(binary)


def gave_up_a_disk(processes: Any, binary: Binaries) -> dict[str, Any]:
    """The store went on from an early copy of process 2's disk. `volume` is process 0's first disk, whose log ends in a later term."""
    start_with(binary("0.5.0"))
    rig.start_all(ring := processes.add("---"))
    first, second, third = ring
    first.save("catalog/deleted", b"body")
    third.stop(signal.SIGTERM)
    third.copy_disk(snapshot := processes.folder / "snapshot")
    rig.start_all([third])
    goal = first.gauges("term")[0] + 8
    need(soon(lambda: rig.restart_each(ring) or first.gauges("term")[0] >= goal, 120), "the term does not rise")
    for process in ring:
        process.stop()
    first.dir.rename(processes.folder / "volume")
    second.wipe()
    third.wipe()
    snapshot.rename(third.dir)
    for process in ring:
        process.start(*["--accept-loss"] * (process is not third))
    until_ready(ring)
    return {}


def forgot_directories(processes: Any, binary: Binaries) -> dict[str, Any]:
    """The root group's loss took 18 directories out of the map. The notes give the group that each was on."""
    start_with(binary("0.5.0"))
    rig.start_all(processes.add("---+---"))
    first, second, third, asked = processes.all[:4]
    # An empty directory leaves group 4, which gives that group a ticket.
    folder = processes.key_folder_on(4, asked)
    directories = first.gauges("directories")[0]
    need(asked.s3("DELETE", f"{folder}first")[0] == 204, "the key is not deleted")
    need(soon(lambda: first.gauges("directories")[0] < directories, 60), "the empty directory stays in the map")
    time.sleep(1)
    third.stop()
    time.sleep(2)
    was_on = {folder: processes.lands_on(range(7), asked, f"{folder}key", b"old")[0] for folder in (f"kind-{n}/data/" for n in range(18))}
    for folder in was_on:
        for n in range(60):
            asked.save(f"{folder}old-{n}", b"old")
    for process in (first, second):
        process.stop()
        process.wipe()
    for process in (first, second):
        process.start("--accept-loss")
    third.start()
    until_ready(processes.all)
    return {"was_on": was_on}


def forgot_its_growth(processes: Any, binary: Binaries) -> dict[str, Any]:
    """Slices had moved to a second ring. The first went back to before that, under a root leader of 0.5.0, and then took 400 puts."""
    first, *upgraded = processes.add("---")

    def start_first() -> None:
        start_with(binary("0.5.0"))
        first.start()
        start_with(binary("0.7.0"))

    start_first()
    rig.start_all(upgraded)
    until_ready(processes.all)
    for n in range(200):
        first.save(f"data/one/{n}/old", bytes([n]) * (1 << 17))
    time.sleep(1)
    earlier = first.copy_disk(processes.folder / "earlier")
    rig.start_all(added := processes.add("---"))
    need(soon(lambda: sum(added[0].gauges("objects").values()) > 20, 60), "no keys moved")
    time.sleep(3)
    for process in (first, *upgraded):
        process.stop()
        process.wipe()
    earlier.rename(first.dir)
    for process in processes.all:
        process.peers = processes.peers()
    start_first()
    for process in upgraded:
        process.start("--accept-loss")
    until_ready(processes.all)
    rig.restart_each(processes.all[1:])
    objects = {f"data/one/{n}/{age}": b"after the loss" for age in ("old", "new") for n in range(200)}
    for key, body in objects.items():
        first.save(key, body)
    need(not rig.unreadable(first, objects), "the objects do not read back")
    return {}


def went_back(processes: Any, binary: Binaries) -> dict[str, Any]:
    """Keys moved to the first ring and were overwritten, and `late` is a disk of it from then. The second ring went back to before
    the move on 0.5.0, and then took part in another."""
    # So that it is at a level which 0.5.0 can run.
    start_with(binary("0.6.0"))
    rig.start_all(processes.add("---+---"))
    start_with(binary("0.7.0"))
    rig.restart_each(processes.all)
    ring, other = processes.all[:3], processes.all[3:]
    first, last, keys = ring[0], ring[-1], [f"data/{n}/key" for n in range(12)]
    for key in keys:
        first.save(key, b"first")
    need(soon(lambda: any(other[0].gauges("objects").values()), 20), "no key is on the second ring")
    early = rig.move_keys_off(other).rename(processes.folder / "early")
    for key in keys:
        first.save(key, b"second")
    need(soon(lambda: all(it.gauges("applied") == last.gauges("applied") for it in ring), 40), "the ring's replicas are not level")
    last.stop(signal.SIGTERM)
    subprocess.run(["cp", "-a", last.dir, processes.folder / "late"], check=True)
    last.start()
    until_ready(processes.all)
    rig.lose_disks(other, early)
    start_with(binary("0.5.0"))
    for process in other:
        process.start("--accept-loss")
    until_ready(processes.all, 60)
    # An empty directory leaves the map by a move, which gives its group a ticket.
    for key in (f"empty/{n}/key" for n in range(12)):
        first.save(key, b"")
        need(soon(lambda key=key: first.s3("DELETE", key)[0] == 204, 20), "a key is not deleted")
    need(soon(lambda: first.gauges("directories")[0] <= len(keys), 90), "the empty directories stay in the map")
    return {"keys": keys}


def was_raised(processes: Any, binary: Binaries) -> dict[str, Any]:
    """No loss yet. At level 2, keys that a fast clock had dated left the first ring, of which `copy` is a disk from before, and were deleted
    and put again. 0.8.0 then raised the store to level 3."""
    start_with(binary("0.6.0"))
    processes.add("---+---")
    ring, (fast, other, _) = processes.rings
    fast.clock_ahead = 120
    rig.start_all(processes.all)
    keys = [f"data/{n}/key" for n in range(12)]
    for key in keys:
        fast.save(key, b"first")
    rig.move_keys_off(ring)
    for key in keys:
        need(soon(lambda key=key: other.s3("DELETE", key)[0] == 204, 20), "a key is not deleted")
        other.save(key, b"second")
    start_with(binary("0.8.0"))
    rig.restart_each(processes.all)
    other.save(".store/raise", b"")
    time.sleep(2)
    return {"keys": keys}
