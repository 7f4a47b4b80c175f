"""For half a minute after a machine wakes from sleep, expired tokens work, and a new token is made with an expiry that has already passed.

Kind: leak
Promise: T5, T4
Takes: ordinary fault
Shows: always
Trigger: the node and the store are on one machine, whose wall clock moves on 8 hours while its monotonic clock stands, as in a suspend or a paused
    VM. Every wall clock is right all along. A token for 1 hour from before is used at once, and another for 1 hour is made. The control has no sleep,
    and its first token lasts 1 s.
Expected: 401 for the old token. The new one expires in an hour. Release 0.5.0 does both.
Got: 200 for the old token. The new one's expiry is 7 hours ago, so it gets 401 for good once the node has read the store's clock again.
Cause: crates/clock/src/sources.rs:143. `exact` takes the store's time from its last reading plus the monotonic clock, as it does the count, so both
    outvote the wall clock. Nothing takes a new reading when the wall clock leaves them: crates/server/src/access.rs:115 wants only a first one.
Siblings: any step of the clock that a node shares with its store, such as the first one by NTP after a boot.
"""

import json
import os
import tempfile
import time
from datetime import datetime
from pathlib import Path

from cluster import up
from finding import CONTROL, conclude
from rigs import rig_of

access, known = rig_of("access"), rig_of("known")
HOUR = 3600
SLEPT = 0 if CONTROL else 8 * HOUR


def make(name: str, seconds: int) -> dict[str, str]:
    grant = {"resource_type": "db", "resource_names": ["plant"], "actions": ["read"]}
    status, text = operator.call("POST", "/api/v3/configure/token", {"token_name": name, "permissions": [grant], "expiry_secs": seconds})
    access.need(status == 201, f"a token got {status} {text}")
    return json.loads(text)


with tempfile.TemporaryDirectory() as folder:
    offset, later = Path(folder, "offset"), Path(folder, "later")
    offset.write_text("+0")
    later.write_text(f"+{SLEPT}")
    os.environ |= known.clock(0) | {"FAKETIME_TIMESTAMP_FILE": str(offset), "FAKETIME_NO_CACHE": "1"}
    del os.environ["FAKETIME"]
    with up("--nodes", "1", "--store-nodes", "1", "--", "--threads", "2") as cluster:
        operator = access.User(cluster)
        access.need(operator.write("plant", "m v=1i 1") == 204, "a write")
        old = make("old", 1 if CONTROL else HOUR)
        time.sleep(3)
        later.replace(offset)
        status = access.User(cluster, old["token"]).sql("plant", "SELECT v FROM m")[0]
        hours_left = (datetime.fromisoformat(make("new", HOUR)["expiry"]).timestamp() - time.time() - SLEPT) / HOUR

conclude(status == 200 or hours_left < 0.9, f"the expired token got {status}, and a new token for 1 hour has {hours_left:.1f} hours left")
