"""During a roll from 0.6.0, `table retain ... inherit` gets 400 "try again" every time while its database's shorter period can be undone.

Kind: other
Promise: P7, B7, E6
Takes: plain use
Shows: always; a cluster of either release alone takes it
Trigger: the coordinator runs 0.6.0. A table keeps its rows for ever, and its database has just been set to 7 days.
    A new node is asked to make the table inherit. In the control both nodes run the new release.
Expected: 200.
Got: 400, "the retention has just been changed; try again", for up to 24 hours.
Cause: crates/catalog/src/undo.rs:121. The new node sends the change as a shortening, by a rule that the old coordinator does not have
    (crates/catalog/src/draft/undo.rs, `shorten`).
Siblings: bug_inherit_keeps_own_shorter_period.py comes from the same rule.
"""

import os

from finding import CONTROL, conclude
from rig import Rig

CONFIGURE = "/api/v3/configure/"

rig = Rig(2, stores=1)
old, new = rig.nodes
if not CONTROL:
    old.argv[0] = os.environ["WINDLASS_PREVIOUS_BINARY"]
with rig:
    new.save("plant", "t v=1i")
    assert rig.coordinator() is old
    assert new.call("PUT", CONFIGURE + "table", {"db": "plant", "table": "t", "retention_period": "forever"})[0] == 200
    assert new.call("PUT", CONFIGURE + "database", {"db": "plant", "retention_period": "7d"})[0] == 200
    answers = {new.call("DELETE", CONFIGURE + "table/retention_period?db=plant&table=t") for _ in range(3)}
conclude(all(status != 200 for status, _ in answers), f"three tries got {answers}")
