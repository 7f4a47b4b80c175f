"""If the roll of a cluster of one node is interrupted during the restart, nothing holds the level, so it rises on a release that was never judged.

Kind: other
Promise: U11, U13
Takes: ordinary fault
Shows: always
Trigger: A lone node of 0.4.0 is rolled, and the command gets Ctrl-C while the node is away. The node comes back on the new release, and its soak passes.
    The control is interrupted once the node is back.
Expected: The roll's hold lasts until a roll passes, as it does with the command of 0.5.0. docs/operate/upgrading.md: "The level cannot rise before that".
Got: The level rises, so there is no way back. The command had only said to run it again with --resume.
Cause: src/upgrade/ledger.rs:45. Nothing is saved while no member knows rolls, and `hold_for_older_releases` sets the unnamed hold only
    for a mixture of 0.3.0 and 0.4.0. That relies on other nodes to keep the level down, and a lone node has none.
"""

import signal
import threading

from finding import CONTROL, conclude
from rig import NEW, OLD, last_line, need, up, version_of, within

with up(OLD, "--soak", "5s", nodes=1) as rig:
    level, stopped, may_start = rig.level(), threading.Event(), threading.Event()

    def restart(name: str) -> None:
        rig.stop(name)
        stopped.set()
        may_start.wait(60)
        rig.start(name, NEW)

    roll = rig.roll("--to", version_of(NEW), "--pause", "60s", "--exec", rig.command(restart), "--undo-exec", rig.into(OLD))
    need(stopped.wait(40), "the node was not stopped")
    if CONTROL:
        may_start.set()
        need(within(40, lambda: rig.ready(rig.names[0]) and rig.stored_roll()), "the roll was not saved")
    roll.interrupt(signal.SIGINT)
    may_start.set()
    need(within(40, lambda: rig.ready(rig.names[0])), "the node did not come back")
    within(12, lambda: rig.level() > level)
    now, said = rig.level(), last_line(roll.said)

conclude(now > level, f"the level was {level} and is {now}; the roll said: {said}")
