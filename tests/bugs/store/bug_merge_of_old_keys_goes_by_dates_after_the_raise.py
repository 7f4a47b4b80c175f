"""In a store that 0.8.0 raised to level 3, keys from before that have their first values after --accept-loss, if a fast clock had dated those.

Kind: loss
Promise: S1, S5
Takes: rare faults
Shows: always
Trigger: As in the sibling, but all is done at level 2 by 0.6.0, and 0.8.0 raises the store. This release runs it for a while, and the first ring then goes on
    from an old disk. In the control it loses nothing.
Cause: crates/store/src/balance/compare.rs attested the groups only at level 2, though the objects from that time stay.
Siblings: bug_merge_below_level_3_goes_by_dates.py
"""

import time

from finding import CONTROL, conclude
from rig import go_back, start_all, store, tally, unreadable
from stored import unpack

with store() as processes:
    saved = dict.fromkeys(unpack("0.8.0-store-was-raised", processes.folder)["keys"], b"second")
    start_all(processes.add("---+---"))
    time.sleep(8)
    if not CONTROL:
        go_back(processes.all[:3], processes.folder / "copy")
    time.sleep(5)
    bad = unreadable(processes[3], saved, 30)
conclude(bool(bad), f"of {len(saved)} keys that were put again on intact disks, {tally(bad)}")
