"""Any token can read a password that is part of the URL by which a standby was told of its primary.

Kind: leak
Promise: a token gets only what it was granted (docs/operate/securing.md)
Takes: a URL with a password, as for a proxy
Shows: always
Trigger: A standby gets such a URL by `rejoin`, as it would by `--standby-of`, and is asked before its next cut. The URL of the control has no password.
Cause: `primary_urls` and `problem` (crates/standby/src/status.rs) have the URL as it was given.
"""

import json
import time

from finding import CONTROL, conclude
from rig import need, pair

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    west.catch_up()
    west.must("standby", "switch")
    east.await_role("standby")
    east.catch_up()
    url, told = west.url.replace("://", "://" if CONTROL else "://proxy:sesame@"), []
    for _ in range(5):
        need(east.ask("POST", "/api/standby/rejoin", of=url)[0] == 200, "the standby to take the URL")
        told.append(json.dumps(east.standing()))
        time.sleep(0.1)
    conclude(any("sesame" in it for it in told), f"the standby says {told[0]}")
