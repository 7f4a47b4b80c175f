"""After a roll with a wrong `--dir`, putting the disks back as the runbook says takes the store back in time, with every process ready.

Kind: loss
Promise: S5, S1
Takes: ordinary fault
Shows: always
Trigger: Each process in turn is restarted with a wrong --dir, and becomes ready. Objects are put. Then: "Stop every process that runs on a wrong
    folder, and only then put the disks back and start them." The control puts them back one at a time, without their rosters.
Expected: "Nothing is lost", or the disks that are known to have been replaced are refused, as under 0.8.0.
Got: All three are ready. Keys that were put since the roll get 404 or their old value, and a put that must create its key wins a second time.
Cause: crates/store/src/returning.rs. Two of the disks hear from the third that they were replaced. Each takes that third, which is as stale and
    has no say yet, as proof that it is merely old, and joins anew as one that has forgotten nothing.
Siblings: bug_volume_put_back_hides_what_its_stand_in_took.py
"""

import signal

from finding import CONTROL, conclude
from rig import soon, store, unreadable, until_ready

ABSENT = {"if-none-match": "*"}

with store("---") as processes:
    asked = processes[2]

    def roll_onto(suffix: str) -> None:
        for process in processes.all:
            process.stop(signal.SIGTERM)
            process.dir = process.dir.with_suffix(suffix)
            for roster in process.dir.glob("roster*"):
                roster.unlink()
            process.start()
            until_ready(processes.all)

    asked.save("catalog/key", b"old")
    roll_onto(".wrong")
    objects = {"catalog/key": b"new", "catalog/entry": b"first"} | {f"data/{number}/key": b"body" for number in range(6)}
    for key, body in objects.items():
        asked.save(key, body)
    if CONTROL:
        roll_onto("")
    else:
        for process in processes.all:
            process.stop(signal.SIGTERM)
        for process in processes.all:
            process.dir = process.dir.with_suffix("")
            process.start()
    soon(lambda: all(process.ready() for process in processes.all), 12)
    states = [process.why()[:60] if process.alive() else "exited" for process in processes.all]
    wrong = [key for key, status in unreadable(asked, objects, 2).items() if status in (200, 404)]
    again = asked.put("catalog/entry", b"second", ABSENT)
conclude(bool(wrong) or again == 200, f"{states}; {len(wrong)} of {len(objects)} acknowledged puts are missing or undone; a second creation gets {again}")
