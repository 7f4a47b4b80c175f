"""A client that keeps asking for a feature of the new level has a roll reject a sound release, so the level that it waits for never comes.

Kind: wrong
Promise: docs/operate/upgrading.md: in step 1 new features are "refused, with a message", and a verdict is about the release's own faults; U14
Takes: plain use
Shows: always. 0.8.0 has it too
Trigger: Before and during a roll from 0.7.0, one query in ten at each node is a `CREATE VIEW`, as from a set-up job that retries until the upgrade is
    done. It gets 400 until the canary runs, and 503 from then on.
    In the control that statement is one which always gets 400.
Cause: The refusal "needs feature level" has the status 503, and crates/roll/src/figures.rs counts every status from 500 on as a failure, of which
    crates/roll/src/judge.rs allows 1%.
Siblings: The cluster's own judges count alike. After `upgrade lower`, with one release on all nodes, a client that retried `CREATE TABLE` began the hold
    `figures` ("48 of 58 queries failed"), and `finalize`, which that refusal asks for, was refused.
"""

import itertools
import json
import time

from finding import CONTROL, conclude
from rig import NEW, OLD, call, last_line, need, up, version_of

STATEMENT = "SELECT nothing FROM turbine" if CONTROL else "CREATE VIEW power AS SELECT id, kw FROM turbine"

with up(OLD, "--memory", "700MiB", nodes=2) as rig:
    rig.fill()

    def asker(name: str):
        bodies = itertools.cycle(json.dumps({"db": "grid", "q": it}).encode() for it in [STATEMENT, *["SELECT 1"] * 9])
        headers = {"Authorization": f"Bearer {rig.token}", "Content-Type": "application/json"}
        return lambda: call(rig.entries[name]["url"] + "/api/v3/query_sql", "POST", next(bodies), headers)[0]

    statuses = [rig.client(asker(name), 0.05) for name in rig.names * 3]
    time.sleep(1)
    roll = rig.roll("--to", version_of(NEW), "--exec", rig.into(NEW), "--undo-exec", rig.into(OLD), "--stop-after", "canary", window="2s")
    is_blamed = roll.wait() != 0 and "failed, where" in roll.said
    # A debug build, or a crowded machine, can also get a verdict for its speed.
    need(roll.child.returncode == 0 or "the verdict is bad" in roll.said, roll.said)
    verdict = last_line(roll.said)

conclude(is_blamed, f"the clients got {dict(sum(statuses[1:], statuses[0]))}, and the roll says: {verdict}")
