"""If the last new node crashes during a roll back, the roll ends well but leaves the hold `roll`, and the next upgrade by a script never raises the level.

Kind: other
Promise: U5, U12, U14
Takes: ordinary fault
Shows: always
Trigger: Three new nodes are rolled back to 0.4.0. While the second restarts, the third is killed. The roll starts it on 0.4.0, prints "done" and
    exits 0. Later a script upgrades all nodes. The control kills none.
Expected: A roll back to a release before 0.5.0 "holds the level until it ends" and "leaves no record". The level rises after the soak.
Got: The hold `roll` stays, and the status offers to resume a roll back that has ended.
Cause: src/upgrade/ledger.rs:56, after 0.5.0. The hold now ends only in the save before the last new node is restarted, which needs that node to be up.
"""

import signal

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, version_of, within

with up(OLD) as rig:
    level = rig.level()
    for name in rig.names:
        rig.restart(name, NEW)
    back: list[str] = []

    def restart(name: str) -> None:
        back.append(name)
        rig.restart(name, OLD)
        if len(back) == 2 and not CONTROL:
            rig.stop(next(it for it in rig.names if it not in back), signal.SIGKILL)
            need(within(30, lambda: len(rig.versions()) == 2), "the killed node stays a member")

    roll = rig.roll("--to", version_of(OLD), "--exec", rig.command(restart))
    need(roll.wait() == 0 and rig.all_run(OLD), f"the roll back failed: {roll.said}")
    for name in rig.names:
        rig.restart(name, NEW, "--soak", "5s")
    rose = within(20, lambda: rig.level() > level)
    holds, summary = rig.holds(), rig.stored_roll().get("summary", "")

conclude(not rose, f"the level has {'risen' if rose else 'not risen'}; holds: {holds}; the status says: {summary!r}")
