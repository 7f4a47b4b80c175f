"""If a store process's retirement ends while a roll restarts the store, a sound release is rejected, and the store is left on it.

Kind: wrong
Promise: U9, U11, S8
Takes: plain use
Shows: always
Trigger: A cluster of `up` with four store processes is rolled from 0.6.0 with `--binary`. The fourth finishes retiring as it is started again.
    In the control it has been retired before the roll.
Expected: "Retired store processes are passed over", and the roll passes.
Got: After --timeout "the verdict is bad: store4 was not ready". After as long again "turning back failed", so the nodes go back and the three
    other store processes keep the rejected release.
Cause: src/upgrade/local/stores.rs, after 0.6.0, asks once which processes are retired, and then waits for each other's /ready, which a retired one
    never gives. `turn_back` ends at its first failure.
Siblings: If the store is down when a roll begins, `start_essentials` cannot ask, starts the retired process too, and fails on it.
    upgrade/retired_store_process_blocks_roll.
"""

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, within

with up(OLD, nodes=1, stores=4) as rig:
    rig.fill()
    # This release, behind a script that holds the fourth store process at its start until it is retired.
    binary, reached, go = rig.folder / "windlass", rig.folder / "reached", rig.folder / "go"
    hold = f'case "$WINDLASS_PID_FILE" in */store4*) touch {reached}; until [ -e {go} ]; do sleep 0.05; done;; esac'
    binary.write_text(f'#!/bin/sh\n{hold}\nexec {NEW} "$@"\n')
    binary.chmod(0o755)
    need(not CONTROL or rig.run("stores", "retire", "3").returncode == 0, "the retirement")
    roll = rig.roll("--binary", str(binary), "--no-judge", "--timeout", "15s")
    if not CONTROL:
        need(within(90, reached.exists), "the roll has reached the fourth store process")
        need(rig.run("stores", "retire", "3").returncode == 0, "the retirement")
    go.touch()
    status = roll.wait()
    versions = sorted(rig.versions().values())
conclude(status != 0, f"the roll to a sound release exited with {status}, and the node runs {versions}")
