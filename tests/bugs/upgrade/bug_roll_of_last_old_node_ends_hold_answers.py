"""A roll that finishes an upgrade by a script ends the hold `answers` without comparing an answer, so the level rises on a release that answers wrongly.

Kind: other
Promise: U14, U11
Takes: operator's slip
Shows: always
Trigger: A script upgrades two of three nodes to a release that doubles each float (the binary behind a proxy), and a node holds the level with `answers`.
    The operator finishes with `upgrade roll` and no --to, as for a cluster of `up`. The control gives --to.
Expected: The release is rejected, or at least the hold stays. Only a roll that compared the release with nodes at the committed level ends it.
Got: "the release passed", the hold and its evidence are gone, and the level rises.
Cause: src/upgrade/roll.rs:303 sets `was_compared` in the window before the first restart, when no node is on trial and nothing is compared.
    Without --to the upgraded nodes are not put on trial, so they become the measure once the last old node, which goes first, has restarted.
    Release 0.5.0 restarts the coordinator last, and that is the old node here, so it sees the difference.
"""

from finding import CONTROL, conclude
from rig import NEW, OLD, doubled, last_line, need, up, version_of, within

with up(OLD, "--soak", "8s") as rig:
    level = rig.level()
    rig.fill()
    for name in rig.names[:2]:
        rig.restart(name, NEW, *rig.faulty(name, doubled))
        need(within(40, lambda: "answers" in rig.holds()), "the wrong answers were not noticed")
    roll = rig.roll("--exec", rig.into(NEW, doubled), *["--to", version_of(NEW)] * CONTROL)
    roll.wait()
    within(16, lambda: rig.level() > level)
    after, holds, said = rig.level(), rig.holds(), last_line(roll.said)

conclude(after > level or not holds, f"holds left: {holds}; the level was {level} and is now {after}; the roll said: {said}")
