"""If a store process dies during a roll back, the nodes are put on the newer release again, and the command says that they run the earlier one.

Kind: wrong
Promise: U1, U11, U16
Takes: an ordinary fault
Shows: always
Trigger: A held cluster of `up` with three store processes is rolled from 0.6.0 to this release, and then back with `--binary`. One store process
    is killed once the first node has gone back. The control kills none.
Expected: "A roll to an earlier version is not judged." The nodes stay on 0.6.0, whether the command starts that process or stops and names it.
Got: "the verdict is bad", all nodes are restarted into the release that the operator was leaving, and the command ends with "Every node runs the
    earlier release again".
Cause: src/upgrade/local.rs, `restart_stores`, fails if another store process is down, though it was not touched. roll.rs, `finish`, makes that a
    fault of the release, and `conclude` calls whatever the nodes ran before "earlier".
Siblings: A roll in either direction that is interrupted among the store's processes, and run again while one still drains, gets the same verdict.
    A node that is killed as it goes back leads to the same last line.
"""

import signal

from finding import CONTROL, conclude
from rig import NEW, OLD, last_line, need, up, version_of

with up(OLD, stores=3) as rig:
    need(rig.run("upgrade", "hold", binary=OLD).returncode == 0, "a hold")
    rig.fill()
    need(rig.roll("--binary", NEW, "--no-judge").wait() == 0, "the roll forward")
    checked = []

    def kill_at_first_check(name: str) -> None:
        if not checked and not CONTROL:
            rig.stop("store3", signal.SIGKILL)
        checked.append(name)

    roll = rig.roll("--binary", OLD, "--check", rig.command(kill_at_first_check))
    status = roll.wait()
    need(checked, "the check ran")
    versions, ending = sorted(rig.versions().values()), last_line(roll.said)[:60]
conclude(version_of(NEW) in versions, f"after the roll back the nodes run {versions}, and it ended with {status}: {ending}")
