"""In a roll from 0.8.0, a sound release is turned back when a client corrects or deletes the rows that the roll asks about, though the feed shows that.

Kind: wrong
Promise: U11
Takes: plain use
Shows: always
Trigger: The cluster has one table. As the last node restarts, its rows are written again with other values, or half of them are deleted. In the control
    they stay. A third roll is of a release whose owner doubles every float, beside late rows for another field. That must still be turned back.
Cause: src/upgrade/observer.rs went by the answers alone, in which one correction and a wrong owner look the same.
Siblings: bug_one_correction_turns_sound_release_back.py, at levels that have no feed
"""

import threading
import time

from finding import CONTROL, conclude
from rig import NEW, OLD, SECOND, doubled, need, up, version_of


def passes(event: str) -> bool:
    with up(OLD) as rig:
        start, restarted, is_wrong = int(time.time()), [], threading.Event()

        def forecast(name: str, field: str) -> None:
            lines = "\n".join(f"forecast,id={id} {field} {(start - age) * SECOND}" for id in "ab" for age in range(20))
            need(rig.write(name, "site", lines) == 204, "the rows were not saved")

        def upgrade(name: str) -> None:
            rig.restart(name, NEW, *(rig.faulty(name, lambda body: doubled(body) if is_wrong.is_set() else body) if event == "wrong owner" else []))
            restarted.append(name)
            if len(restarted) < len(rig.names):
                return
            if event == "wrong owner":
                forecast(name, "other=1")
                is_wrong.set()
            elif event == "correction" and not CONTROL:
                forecast(name, "kw=1.5")
            elif not CONTROL:
                need(rig.run("delete", "--db", "site", "forecast", "--tag", "id=a").returncode == 0, "the rows were not deleted")

        forecast(rig.names[0], "kw=0.5")
        roll = rig.roll("--to", version_of(NEW), "--exec", rig.command(upgrade), "--undo-exec", rig.into(OLD))
        need(roll.wait() == 0 or "before the roll" in roll.said, "the roll stopped for another reason")
        return roll.child.returncode == 0


outcomes = {event: passes(event) for event in ("correction", "delete", "wrong owner")}
conclude(list(outcomes.values()) != [True, True, False], f"whether the roll passed: {outcomes}")
