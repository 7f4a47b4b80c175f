"""A replacement that was paused while the store moved to a new ring takes that ring for another history, and tells the operator to give one side up.

Kind: outage
Promise: "A process that returns, or its replacement, is given groups again" (docs/operate/store.md).
Takes: rare faults
Shows: always. 0.8.0 does not have it.
Trigger: A store has once accepted a loss, and has been restarted since. Process 2 is replaced by an empty one, and is paused. The store grows, and retires
    processes 0 and 1, which are switched off. Process 2 wakes. In the control it was restarted once before the pause.
Got: Until it is restarted it says that its disk and the new ring's "have different histories", and answers 503. There is only one history.
Cause: crates/store/src/group/recovery.rs, `goes_on_from_a_loss`, holds for every empty replica of a group that has ever had an era. `loss_in_era` then lasts
    for the run, and `was_done_without` in peer/forks.rs takes any later seating from an unknown ring for a fork.
Siblings: By the code, the same for a process that has accepted a loss of another group than the root.
"""

import signal

from finding import CONTROL, conclude
from rig import need, restart_each, soon, start_all, store

FLAG = "--replace-after=2s"

with store("---", FLAG) as processes:
    *pair, paused = processes.all
    paused.save("catalog/key", b"value")
    for process in pair:
        process.stop()
    for process in pair:
        process.wipe()
    start_all(pair, "--accept-loss")
    paused.save("data/1/key", b"value")
    restart_each(processes.all)
    paused.stop()
    paused.wipe()
    start_all([paused])
    restart_each([paused] if CONTROL else [])
    paused.send(signal.SIGSTOP)
    start_all(added := processes.add("---", (FLAG,)))
    for process in pair:
        added[0].retire(process)
    need(soon(lambda: all(it.why().startswith("retired") for it in pair), 90), "the processes are not retired")
    for process in pair:
        process.stop()
    paused.send(signal.SIGCONT)
    serves = soon(lambda: paused.s3("GET", "data/1/key", seconds=2)[0] == 200 and paused.ready(), 10)
    said = paused.why()
conclude(not serves, f"the process says: {said}")
