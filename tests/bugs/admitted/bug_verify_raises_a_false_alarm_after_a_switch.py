"""`verify` calls a sound bucket damaged once it has had a standby, or has been one.

Kind: other
Promise: `verify` names only what is lost or damaged (docs/operate/damage.md)
Takes: nothing
Shows: never so far. It guards the search for holes, which has only the neighbours of a lost object to go by
Trigger: Rows are written and deleted on a primary, and the sites switch roles twice. Each primary is verified between the writes. The control does not switch.
Cause: none
Siblings: bug_verify_raises_a_false_alarm.py
"""

import time

from finding import CONTROL, conclude
from rig import START, said, sites

runs = []
with sites.pair("--memory", "512MiB", "--flush-interval", "1s", nodes=1) as (primary, standby):
    for turn in range(3):
        for at in range(8):
            primary.save("plant", f"t v={at}i {START + (turn * 8 + at) * 10**9}")
            if at == 4:
                primary.must("delete", "--db", "plant", "t", "--stop", f"2024-01-01T00:00:{turn * 8 + 2:02}Z")
            time.sleep(1)
            runs.append(primary.command("verify"))
        if turn < 2 and not CONTROL:
            standby.catch_up()
            standby.must("standby", "switch")
            primary, standby = standby, primary
alarms = [said(run) for run in runs if run.returncode]
conclude(bool(alarms), f"{len(alarms)} of {len(runs)} runs of verify fail: {alarms[:3]}")
