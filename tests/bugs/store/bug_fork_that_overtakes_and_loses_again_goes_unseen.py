"""A ring that was away during --accept-loss is mixed with the other history, if that has changed more seats and then accepted a second loss.

Kind: loss
Promise: "When the two sides meet, they take nothing from each other ... Nothing is freed" (docs/operate/store.md).
Takes: rare faults
Shows: always
Trigger: Processes 0 and 1 of six are retired into a second ring. That is stopped, and the first accepts a loss on copies from before the growth. It
    retires three of its own, loses two of the other disks, and accepts that too. The ring that was away starts. The control has no second loss.
Got: No process speaks of two histories. The ring takes the other side's seats, and deletes the files of the groups that had passed to it.
Cause: crates/store/src/seating.rs, `announced_at`, keeps only the count of changes with which the latest era began.
Siblings: bug_fork_that_changes_more_seats_goes_unseen.py
"""

import time

from finding import CONTROL, conclude
from rig import Process, need, soon, start_all, store


def retire(going: list[Process], asked: Process) -> None:
    for process in going:
        asked.retire(process)
    need(soon(lambda: all(it.why().startswith("retired") for it in going), 120), "the processes are not retired")
    time.sleep(1)


def groups_on(ring: list[Process]) -> set[str]:
    return {str(path) for process in ring for path in process.dir.glob("group-*/0*") if path.is_file()}


with store("------") as processes:
    first = processes.rings[0]
    first[0].save("catalog/first", b"first")
    time.sleep(1)
    copies = {it: it.copy_disk(processes.folder / f"copy-{it.index}") for it in first[2:]}
    start_all(away := processes.add("---"))
    retire(first[:2], away[0])
    away[0].save("catalog/key", b"body")
    for process in processes.all:
        process.stop()
    held = groups_on(away)
    for process in first:
        process.wipe()
        if process in copies:
            copies[process].rename(process.dir)
    start_all(first, "--accept-loss")
    retire(first[:3], first[3])
    if not CONTROL:
        for process in first[3:]:
            process.stop()
        for process in first[3:5]:
            process.wipe()
        start_all(first[3:], "--accept-loss")
    first[3].save("data/since/key", b"since")
    for process in away:
        process.start()
    is_seen = soon(lambda: all("different histories" in it.why() for it in away), 20)
    freed = held - groups_on(away)
conclude(not is_seen or bool(freed), f"the fork was seen: {is_seen}; the ring that was away has deleted {len(freed)} files of its groups")
