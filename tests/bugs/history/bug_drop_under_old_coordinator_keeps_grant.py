"""During a roll from 0.6.0, a drop through a new node leaves a token its grant on a policy that was not in use, and the token reads the next tenant's rows.

Kind: leak
Promise: docs/operate/securing.md (a drop takes the name of each policy "whether it was used or not" out of every token), CHANGELOG.md ("During a roll, a drop or
    undrop means what it does in the release of the node that takes it")
Takes: plain use
Shows: always
Trigger: the coordinator runs 0.6.0. A token may read `plant` and `plant/week`, which does not exist. A new node
    drops `plant`, and the next tenant writes to `plant/week`. In the control both nodes run the new release.
Expected: 403, or a refusal of the drop, as at the level of 0.3.0.
Got: the drop succeeds, with the token under `tokens_kept`, and the token reads the next tenant's row.
Cause: crates/catalog/src/family.rs:104. For an old coordinator the intent spells out the policies that exist. Only a new one acts on the mark that
    takes the grants on other names.
Siblings: none seen.
"""

import json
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
    grant = {"resource_names": ["plant", "plant/week"], "actions": ["read"]}
    token = json.loads(new.call("POST", CONFIGURE + "token", {"token_name": "first", "permissions": [grant]})[1])["token"]
    status, text = new.call("DELETE", CONFIGURE + "database?db=plant")
    if status == 409:
        conclude(False, f"the drop was refused: {text}")
    assert status == 200
    new.save("plant/week", "t v=2i")
    rig.token = token
    status, rows = new.query("plant/week", "SELECT v FROM t")
conclude(status == 200, f"the departed tenant's token got {status} {rows}")
