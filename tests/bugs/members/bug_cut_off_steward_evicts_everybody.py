"""If the oldest member's link falters just before it fails, that one node evicts all the healthy others, and they stay out until the link is back.

Kind: outage
Promise: W9, W7
Takes: ordinary fault
Shows: in about 9 of 10 tries, and the script makes three
Trigger: in a quiet cluster of 10, calls to the oldest member are held up for 0.7 s. About a second later, it is cut off from all its peers,
    and keeps the store. The other nine reach each other and the store throughout. The control has the cut without the hold-up.
Expected: "A node that is cut off evicts nobody." The nine evict it and serve on, as in the control.
Got: it evicts all nine, which then refuse every request for as long as the cut lasts. If clients are cut from it too, nothing is served.
Cause: crates/cluster/src/probe.rs:163 and crates/cluster/src/detector.rs:348. A cut-off steward sees no heartbeat but its own, so only the majority's being
    quicker stops it. After one slow answer, its watchers allow each probe and roll call up to 3.6 s more. Its own wait stays at 2.4 s, so it wins.
Siblings: history/bug_minority_evicts_majority.py loses the same race in other ways. So would a steward with a shorter `--failure-timeout` than the rest.
Note: The last survivor must still take over, and one side of an even split must win (crates/node/tests/membership/failures.rs:68 and :76). So a minority must
    wait longer, and not for ever.
"""

import time

from finding import CONTROL, conclude
from history.rig import Rig, between, wait_for
from traffic import evictions, members

TRIES = 3

with Rig(10) as rig:
    rig.nodes[0].save("plant", "t v=1i 1")
    for _ in range(TRIES):
        wait_for("all to be members", lambda: all(node.ready() for node in rig.nodes) and len(members(rig)) == len(rig.nodes))
        time.sleep(3)
        oldest, *healthy = members(rig)
        before = evictions(healthy)
        if not CONTROL:
            rig.cut((node, oldest) for node in healthy)
            time.sleep(0.7)
            rig.heal()
            time.sleep(1.2)
        rig.cut(between([oldest], healthy))
        time.sleep(12)
        evicted = [name for name, count in evictions(healthy).items() if count > before[name]]
        ready = sum(node.ready() for node in healthy)
        rig.heal()
        if evicted or ready < len(healthy):
            break
conclude(
    bool(evicted) or ready < len(healthy),
    f"12 s after the oldest member was cut off, {len(evicted)} of 9 healthy nodes had been evicted, and {ready} were ready",
)
