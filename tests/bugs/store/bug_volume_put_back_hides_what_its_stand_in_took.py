"""A volume that is put back counts as having forgotten nothing, though it knows that it was replaced, so acknowledged puts are lost without `--accept-loss`.

Kind: loss
Promise: S5, S1
Takes: rare faults
Shows: always
Trigger: Process 1 runs without its volume, and takes puts with process 0 while process 2 is down. At the next start of all three, the volume of
    process 1 is mounted and that of process 0 is not. Then that is put back too. In the control every volume is mounted at that start.
Expected: Two disks of the group are away, so it waits, as under 0.8.0. "A volume was not mounted ... Nothing is lost."
Got: All three are ready. Acknowledged keys get 404, and one that was replaced has its old value. The volume of process 0, which has
    the puts, then exits as one that was replaced.
Cause: crates/store/src/returning.rs. The disk joins anew without being marked `forgetful`, though it lacks all that its stand-in acknowledged. So
    `most_have_forgotten` counts one such replica and not two, and the empty process joins.
Siblings: The same if the disk of process 0 is gone for good: the only copy is then in the stand-in's folder, and nothing asks for it.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import Process, soon, store, tally, unreadable, until_ready


def unmount(process: Process) -> None:
    process.dir.rename(process.dir.with_suffix(".volume"))


def mount(process: Process) -> None:
    process.dir.rename(process.dir.with_suffix(".beneath"))
    process.dir.with_suffix(".volume").rename(process.dir)


with store("---") as processes:
    first, second, third = processes.all
    first.save("catalog/key", b"old")
    time.sleep(1)
    second.stop(signal.SIGTERM)
    unmount(second)
    second.start()
    until_ready(processes.all)
    third.stop(signal.SIGTERM)
    objects = {"catalog/key": b"new"} | {f"data/{number}/key": b"body" for number in range(6)}
    for key, body in objects.items():
        first.save(key, body)
    for process in (first, second):
        process.stop(signal.SIGTERM)
    mount(second)
    if not CONTROL:
        unmount(first)
    for process in processes.all:
        process.start()
    soon(lambda: all(process.ready() for process in processes.all), 12)
    states = [process.why()[:60] if process.alive() else "exited" for process in processes.all]
    wrong = {key: status for key, status in unreadable(third, objects, 2).items() if status in (200, 404)}
    if not CONTROL:
        first.stop(signal.SIGTERM)
        mount(first)
        first.start()
        soon(lambda: first.ready() or not first.alive(), 10)
    later = f"{tally(unreadable(third, objects, 2))}, and process 0 {'runs' if first.alive() else 'exits'}"
conclude(bool(wrong), f"{states}; {len(wrong)} of {len(objects)} acknowledged puts are missing or undone; with every volume back {later}")
