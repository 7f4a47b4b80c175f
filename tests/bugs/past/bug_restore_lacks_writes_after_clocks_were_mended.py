"""After all clocks had been far ahead and were mended, a restore to a later time gives the state from before the jump.

Kind: wrong
Promise: P8, "It has every write that was acknowledged a second before that time, by the nodes' clocks" (docs/use/past.md)
Takes: a wrong time server, for a while
Shows: always
Trigger: The node and the store run 400 days ahead while rows are written, and are then set right. More rows are written, and the restore is to a time
    after those. In the control the clocks stay right.
Cause: The cuts of that time are dated 400 days ahead. The search bisects as if dates rose, and takes all that follows such a cut for too late.
"""

import itertools
import time

from finding import CONTROL, conclude
from rig import quiet_moment
from rigs import rig_of

admitted, numbers = rig_of("admitted"), itertools.count()


def write(seconds: float) -> int:
    """Returns how many rows there are."""
    deadline = time.monotonic() + seconds
    for number in numbers:
        admitted.put_rows(cluster, "plant", number, 1)
        time.sleep(0.2)
        if time.monotonic() > deadline:
            break
    return number + 1


with admitted.small("--grace", "0s") as cluster:
    write(1)
    admitted.restart_with_clocks_ahead(cluster, 0 if CONTROL else 400 * 86_400)
    write(20)
    admitted.restart_with_clocks_ahead(cluster, 0)
    written, moment = write(2), quiet_moment()
    write(1)
    admitted.must(cluster, "restore", "--db", "plant", "--at", moment, "--as", "copy")
    rows = admitted.count(cluster, "copy")
conclude(rows != written, f"the copy has {rows} of the {written} rows that were acknowledged before its time")
