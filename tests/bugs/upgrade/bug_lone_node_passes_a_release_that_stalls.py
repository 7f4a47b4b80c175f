"""The roll of a lone node passes a release that is slow in every request.

Kind: wrong
Promise: U11
Takes: plain use, and a bad release
Shows: always
Trigger: The only node is rolled to a release that takes 0.2 s longer for each request. In the control only queries are slow.
Cause: crates/roll/src/judge.rs takes the times of /health for the crowding of the machines, and no other node can give them.
Siblings: bug_stalling_release_hides_behind_its_pings.py, which has three nodes.
"""

from finding import CONTROL, conclude
from rig import NEW, OLD, last_line, need, slow, up, version_of

with up(OLD, nodes=1) as rig:
    rig.fill()
    into_slow = rig.command(lambda name: rig.restart(name, NEW, *rig.faulty(name, slow, "/api/v3/query_sql" if CONTROL else "/")))
    roll = rig.roll("--to", version_of(NEW), "--exec", into_slow, "--undo-exec", rig.into(OLD))
    status = roll.wait()
    need(status == 0 or "the verdict is bad" in roll.said, "the roll stopped for another reason")
    said = last_line(roll.said)
conclude(status == 0, f"the roll to a slow release exited with {status}: {said}")
