"""If the store dies while a roll restarts the nodes, the roll does not start it, and the cluster stays down.

Kind: outage
Promise: U1, U16
Takes: an ordinary fault
Shows: always
Trigger: A cluster of `up` with one store process is rolled from 0.6.0 with `--binary`. That process is killed once the first node has been
    restarted. The control kills it before the roll.
Expected: "One that dies meanwhile is started again."
Got: Every node answers 503. The roll is silent for twice its --timeout, which is ten minutes by default, and ends with "no node could save the
    roll". It does not name the process, which stays down.
Cause: src/upgrade/local/stores.rs, after 0.6.0. The keepers run only in the last step, and `start_essentials` only before the first.
Siblings: Two of three store processes. upgrade/roll_waits_while_store_is_down.
"""

import signal

from finding import CONTROL, conclude
from rig import NEW, OLD, last_line, need, up

with up(OLD, nodes=2) as rig:
    rig.fill()
    checked = []

    def kill_at_first_check(name: str) -> None:
        if not checked and not CONTROL:
            rig.stop("store1", signal.SIGKILL)
        checked.append(name)

    if CONTROL:
        rig.stop("store1", signal.SIGKILL)
    roll = rig.roll("--binary", NEW, "--no-judge", "--timeout", "15s", "--check", rig.command(kill_at_first_check))
    status = roll.wait()
    need(checked, "the check ran")
    runs, ending = bool(rig.pid("store1")), last_line(roll.said)
conclude(not runs, f"the store {'runs' if runs else 'is still down'}, and the roll ended with {status}: {ending}")
