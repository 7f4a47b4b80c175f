"""If a roll back has stopped and its one old node goes down, the level rises on the release that was being taken off, so the roll back cannot be resumed.

Kind: other
Promise: U9, U13
Takes: rare faults
Shows: always
Trigger: Three new nodes are rolled back to 0.4.0. The roll stops at its second node, whose --exec fails. The first node is then killed, and a soak passes.
    The control kills none.
Expected: The level stays held until the roll back ends or is abandoned, as it does with the command of 0.5.0.
Got: The level rises, and 0.4.0 is locked out for good. `upgrade status` still offers to resume the roll back.
Cause: src/upgrade/ledger.rs:55 ends the hold `roll` as soon as one old node is a member, and leaves it to that node to keep the level down
    (crates/roll/src/state.rs:70). It does so only while it runs.
"""

import signal

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, version_of, within

with up(OLD, "--soak", "10s") as rig:
    level = rig.level()
    need(rig.run("upgrade", "hold").returncode == 0, "the level was not held")
    for name in rig.names:
        rig.restart(name, NEW)
    need(rig.run("upgrade", "resume").returncode == 0, "the hold did not end")
    back: list[str] = []

    def restart(name: str) -> bool:
        if back:
            return False
        back.append(name)
        rig.restart(name, OLD)
        return True

    roll = rig.roll("--to", version_of(OLD), "--no-judge", "--exec", rig.command(restart))
    need(roll.wait() != 0 and "--resume" in roll.said and rig.level() == level, "the roll back did not stop at its second node")
    if not CONTROL:
        rig.stop(back[0], signal.SIGKILL)
    within(25, lambda: rig.level() > level)
    now, shown = rig.level(), rig.stored_roll().get("summary")

conclude(now > level, f"the level was {level} and is {now}; the roll is shown as: {shown}")
