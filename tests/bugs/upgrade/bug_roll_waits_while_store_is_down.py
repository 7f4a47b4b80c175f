"""If a store process dies while a roll restarts another, the whole cluster is down, and the roll waits for five minutes without a word.

Kind: outage
Promise: U1, U16
Takes: an ordinary fault, within about a second
Shows: always
Trigger: A held cluster of `up` with three store processes is rolled from 0.6.0 to this release, and then back with `--binary`. As the first store
    process is started again, the third is killed. In the control it is started again at once.
Expected: The roll starts the dead process, as it does one that is down when it begins. Or it stops, and names that process.
Got: The restarted process waits for the dead one, so the store has no majority, and every node answers 503. The roll prints nothing until
    its --timeout. Starting the dead process by hand ends it at once.
Cause: src/upgrade/local.rs, `restart_stores`, looks at the other processes only before each restart. `launch` then waits for `patience.whole`,
    and `up` restarts nothing.
Siblings: A roll forward from 0.5.0 or earlier, whose processes vouch for no disk.
"""

import signal

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, within

with up(OLD, stores=3) as rig:
    need(rig.run("upgrade", "hold", binary=OLD).returncode == 0, "a hold")
    rig.fill()
    need(rig.roll("--binary", NEW, "--no-judge").wait() == 0, "the roll forward")
    # The earlier release, behind a script that holds its first store process at the start until the third is dead.
    binary, reached, go = rig.folder / "windlass", rig.folder / "reached", rig.folder / "go"
    binary.write_text(f'#!/bin/sh\n[ "$1" = store ] && touch {reached} && until [ -e {go} ]; do sleep 0.05; done\nexec {OLD} "$@"\n')
    binary.chmod(0o755)
    roll = rig.roll("--binary", str(binary))
    need(within(90, reached.exists), "the roll has reached the store")
    rig.stop("store3", signal.SIGKILL)
    if CONTROL:
        rig.start("store3", NEW)
    go.touch()

    def goes_on() -> bool:
        return roll.child.poll() is not None or rig.ready("store1")

    is_stalled = not within(20 if not CONTROL else 60, goes_on)
    ready = sum(map(rig.ready, rig.names))
conclude(is_stalled, f"the roll {'still waits after 20 s' if is_stalled else 'went on'}, and {ready} of 3 nodes are ready")
