"""In a roll from 0.6.0 or 0.7.0, a sound release is turned back when an operator deletes rows that the roll asks about.

Kind: wrong
Promise: U11
Takes: plain use
Shows: always
Trigger: The cluster has one table. As the last node restarts, some of its rows are deleted. In the control they stay. A second roll is of a release whose
    owner doubles every float, beside deletions of earlier and of later times. That must still be turned back.
Cause: src/upgrade/observer.rs learned of deletions only from the feed, which those levels lack.
Siblings: bug_correction_or_delete_is_blamed_despite_the_feed.py
"""

import threading
import time

from finding import CONTROL, conclude
from rig import NEW, OLD, SECOND, doubled, need, up, version_of


def passes(is_sound: bool) -> bool:
    with up(OLD) as rig:
        start, restarted, is_wrong = int(time.time()), [], threading.Event()

        def delete(**bounds: int) -> None:
            flags = [f"--{name}={time.strftime('%FT%TZ', time.gmtime(start + ahead))}" for name, ahead in bounds.items()]
            need(rig.run("delete", "--db", "site", "forecast", "--tag", "id=a", "--now", *flags).returncode == 0, "the rows were not deleted")

        def upgrade(name: str) -> None:
            rig.restart(name, NEW, *([] if is_sound else rig.faulty(name, lambda body: doubled(body) if is_wrong.is_set() else body)))
            restarted.append(name)
            if len(restarted) == len(rig.names) and not is_sound:
                delete(stop=-60)
                delete(start=-120, stop=-60)
                delete(start=60)
                is_wrong.set()
            elif len(restarted) == len(rig.names) and not CONTROL:
                delete(start=-10, stop=-7)

        lines = "\n".join(f"forecast,id={id} kw=0.5 {(start - age) * SECOND}" for id in "ab" for age in range(20))
        need(rig.write(rig.names[0], "site", lines) == 204, "the rows were not saved")
        roll = rig.roll("--to", version_of(NEW), "--exec", rig.command(upgrade), "--undo-exec", rig.into(OLD))
        need(roll.wait() == 0 or "before the roll" in roll.said, "the roll stopped for another reason")
        return roll.child.returncode == 0


sound, wrong = passes(True), passes(False)
conclude(not sound or wrong, f"whether the roll passed: {sound} for the sound release, {wrong} for the wrong one")
