"""If the machine of an upgraded node dies during a roll, the other upgraded nodes are not turned back, not even by `--resume` after `upgrade forget`.

Kind: other
Promise: U10, U11
Takes: ordinary fault
Shows: always
Trigger: Two of four nodes have the new release when the canary is killed, and --undo-exec fails for it, as ssh does for a dead machine. The node is
    forgotten, and the roll resumed. In the control --undo-exec works for it.
Expected: The node that still runs the rejected release is turned back, as it is by the command of 0.5.0. Two others are ready.
Got: "but turning back failed", both times. --undo-exec is never run for the node that is up, and it serves on with the rejected release.
Cause: crates/roll/src/step.rs:200 undoes what is down or forgotten first, and alone. src/upgrade/roll.rs:441 gives up if that fails for a node on trial,
    where for any other node it notes it as stuck and goes on.
"""

import signal

from finding import CONTROL, conclude
from rig import NEW, OLD, last_line, need, up, version_of, within

with up(OLD, nodes=4) as rig:
    checked: list[str] = []

    def check(name: str) -> bool:
        checked.append(name)
        if len(checked) == 2:
            rig.stop(checked[0], signal.SIGKILL)
            within(60, lambda: checked[0] not in rig.versions())
        return len(checked) < 2

    def undo(name: str) -> bool | None:
        return rig.restart(name, OLD) if CONTROL or name != checked[0] else False

    words = ["--to", version_of(NEW), "--no-judge", "--check", rig.command(check), "--exec", rig.into(NEW), "--undo-exec", rig.command(undo)]
    roll = rig.roll(*words)
    need(roll.wait() != 0 and len(checked) == 2, "the roll did not fail at its second step")
    if rig.versions().get(checked[1]) == version_of(NEW):
        need(rig.run("upgrade", "forget", checked[0]).returncode == 0, "the dead node was not forgotten")
        roll = rig.roll(*words, "--resume")
        roll.wait()
    versions, said = rig.versions(), last_line(roll.said)

conclude(versions.get(checked[1]) != version_of(OLD), f"{checked[0]} was killed, and the nodes run {versions}; the roll said: {said}")
