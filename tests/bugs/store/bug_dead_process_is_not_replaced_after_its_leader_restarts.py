"""In a store of one or two zones, a dead process is never replaced once the root group's leader has restarted.

Kind: outage
Promise: "the others take over the groups of a process that has been down for `--replace-after`" (docs/operate/store.md).
Takes: ordinary fault
Shows: always
Trigger: Five processes are in one zone. One dies, and the root group's leader is restarted within --replace-after, as in a roll. The control leaves that restart out.
Got: The dead process keeps its groups, so the next death stops them.
Cause: crates/store/src/seating.rs, `may_crowd`. Zones are known only from greetings since the leader's start.
Siblings: bug_zone_of_one_process_loses_its_seats.py
"""

import signal

from finding import CONTROL, conclude
from rig import soon, store, until_ready

with store("aaaaa", "--replace-after=8s") as processes:
    leader, asked, _, dead, _ = processes.all
    asked.save("catalog/key", b"value")

    def seats() -> list[str]:
        return [row.split("\t")[5] for row in asked.status().splitlines() if row.startswith(f"{dead.index}\t")]

    dead.stop()
    if not CONTROL:
        leader.stop(signal.SIGTERM)
        leader.start()
        until_ready([leader])
    is_replaced, kept = soon(lambda: seats() == ["0"], 35), seats()
conclude(not is_replaced, f"the dead process has {kept} groups")
