"""After a roll of an `up` cluster was abandoned, a later bad verdict "turns back" to a binary that the node did not run, even to the rejected one.

Kind: wrong
Promise: U10, U11
Takes: plain use
Shows: always
Trigger: A roll back to 0.4.0 gets Ctrl-C while its last node is watched, so every node runs 0.4.0. Then the upgrade is tried again, and its --check fails.
    In the control the roll back runs to its end.
Expected: The canary goes back to 0.4.0, which it ran when this roll began, as it does with the command of 0.5.0.
Got: The canary is restarted into the rejected release again, and stays on it.
Cause: src/upgrade/binaries.rs:49 keeps a process's earlier binary for as long as it is marked as on trial, whatever roll marked it. Only a pass
    (src/upgrade/local.rs:178) or turning back clears the mark, and not `upgrade resume roll` or a roll in the other direction.
Siblings: If an upgrade is abandoned once all nodes have it, the next bad verdict puts its canary on the release before that, and says
    that every node runs the earlier release again.
"""

import signal

from finding import CONTROL, conclude
from rig import NEW, OLD, last_line, need, up, within

with up(OLD, nodes=2) as rig:
    need(rig.roll("--binary", NEW, "--no-judge").wait() == 0, "the upgrade failed")
    checked: list[str] = []

    def check(name: str) -> None:
        checked.append(name)
        if len(checked) == 2 and not CONTROL:
            back.interrupt(signal.SIGINT)

    back = rig.roll("--binary", OLD, "--check", rig.command(check))
    back.child.wait(120)
    need(within(10, lambda: rig.all_run(OLD)), "the nodes were not rolled back")
    roll = rig.roll("--binary", NEW, "--no-judge", "--check", "false")
    need(roll.wait() != 0, "the release passed")
    versions, are_back, said = rig.versions(), rig.all_run(OLD), last_line(roll.said)

conclude(not are_back, f"the nodes run {versions}; the roll said: {said}")
