"""A zone of one process that is down loses all its seats once the root group's leader has restarted, so groups get two replicas in one zone.

Kind: outage
Promise: S2, S22
Takes: ordinary fault
Shows: always
Trigger: Four processes in zones a, b, c and a. The one in c is down for --replace-after, and the root group's leader is restarted meanwhile,
    as in a roll. The control leaves that restart out.
Expected: "Replicas stay in different zones, so that needs a second process in its zone, and a whole zone that is down keeps a replica of each of its groups."
Got: Every group passes to the second process of zone a, so a put is acknowledged by that zone alone. 0.8.0 moves nothing.
Cause: crates/store/src/seating.rs, may_crowd. Zones are known only from greetings since the leader's start, and `unheard.eq([from])` takes a lone
    process that has not been heard for one that shares its zone.
Siblings: `refilling` takes a seat from that process at once, with no wait for --replace-after. By the code, with zones a, a, a and b every
    group ends in one zone.
"""

import signal

from finding import CONTROL, conclude
from rig import soon, store, until_ready

with store("abca", "--replace-after=4s") as processes:
    first, second, alone, twin = processes.all
    for number in range(8):
        first.save(f"data/{number}/key", b"body")

    def crowded() -> list[int]:
        return sorted(set(first.gauges("applied")) & set(twin.gauges("applied")))

    before = crowded()
    alone.stop()
    if not CONTROL:
        first.stop(signal.SIGTERM)
        first.start()
    until_ready([first, second, twin])
    soon(lambda: len(crowded()) == 5, 20)
    after = crowded()
conclude(after != before, f"groups with two replicas in zone a: {before} before zone c went down, and {after} after")
