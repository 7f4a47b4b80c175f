"""Renaming a field during a roll has a sound release turned back for wrong answers, if agents still send the old name.

Kind: wrong
Promise: U11
Takes: plain use
Shows: always
Trigger: While the last node restarts, the field that the test queries ask about is renamed, and one more reading comes under the old name.
    In the control none comes.
Expected: The roll passes. docs/operate/upgrading.md: "A query is given up if its table or field is dropped or renamed."
Got: "the answer was ... before the roll and is now {"n":0}", and all nodes are turned back.
Cause: src/upgrade/observer.rs, `find_outdated`, looks only at questions that were refused, and `questions::is_outdated` goes by names.
    The next write makes a new field of the old name, so the question is answered, from a column that has no old rows.
Siblings: A table or field that is dropped while its agents write on. The node that judges an upgrade by a script uses the same code.
"""

import time

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, version_of

with up(OLD) as rig:
    rig.fill()
    restarted, renamed = [], []

    def restart(name: str) -> None:
        rig.restart(name, NEW)
        restarted.append(name)
        if len(restarted) == len(rig.names):
            renamed.append(rig.run("field", "rename", "--db", "grid", "turbine", "kw", "power").returncode)
            need(CONTROL or rig.write(name, "grid", f"turbine,id=t0 kw=1.5 {time.time_ns()}") == 204, "the reading was not saved")

    roll = rig.roll("--to", version_of(NEW), "--exec", rig.command(restart), "--undo-exec", rig.into(OLD))
    status = roll.wait()
    need(renamed == [0], "the field was not renamed")
    verdict = next(line for line in roll.said.splitlines() if "verdict" in line or "done" in line)

conclude(status != 0, f"the roll to a sound release exited with {status}: {verdict}")
