"""A standby that is catching up after a cut goes on saying that the primary "does not answer", with a growing lag, while it copies from that very node.

Kind: wrong
Promise: docs/operate/standby.md, the `problem` of `status`. Step 3 of docs/operate/losing-a-site.md decides on a promotion by that command
Takes: an ordinary fault, and a backlog that takes the link a while
Shows: always. 0.8.0 has it too
Trigger: The link is cut while the primary takes 10 MB, and comes back with 2 Mbit/s. The status is read once 3 MB have crossed. In the control the link is
    never cut.
Cause: `follow` in crates/standby/src/mirror/follow.rs calls `tell` only when a round has ended, and one round copies the whole backlog.
Siblings: `standby_copied_bytes_total` stood still for 40 s beside it, since it counts whole replies.
"""

import contextlib
import re
import subprocess

from cluster import wait_for
from finding import CONTROL, conclude
from rig import link_cut, pair
from slow_link import megabyte, narrow


def crossed() -> int:
    return int(re.search(r"Sent (\d+)", subprocess.getoutput("tc -s class show dev lo"))[1])


with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    narrow(f"tcp sport {east.port + 400}", 2)
    with contextlib.nullcontext() if CONTROL else link_cut(east, west):
        wait_for("the standby to notice", lambda: CONTROL or bool(west.standing().get("problem")))
        for number in range(10):
            east.save("plant", megabyte(number))
    wait_for("3 MB to cross", lambda: crossed() > 3e6)
    standing = west.standing()
conclude("does not answer" in (standing["problem"] or ""), f"after 3 MB the lag is {standing['lag_seconds']} s, and the problem: {standing['problem']}")
