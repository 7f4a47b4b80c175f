"""A standby never fetches again a lost entry from before its checkpoint. A switch takes its bucket for whole, and the new primary cannot be backed up.

Kind: other
Promise: a standby "fetches again what its store loses", and in a switch it "first checks that its bucket is whole" (docs/operate/standby.md)
Takes: a rare fault: the standby's store loses an object
Shows: 3 of 3, on 0.8.0 too
Trigger: Tokens are made until the standby has a checkpoint. Its store loses entry 50, which the primary has. A sweep and a switch follow. The control loses
    nothing.
Cause: `restock_catalog` (crates/standby/src/mirror/stock.rs:111) looks only for the entries after the checkpoint, but `backup` and `verify` need all.
Siblings: Seen with entry 1. By reading, a pack under `catalog/history/`.
"""

import itertools
import re
import time

from finding import CONTROL, conclude
from rig import pair
from rigs import rig_of

NAMES = (f"t{number}" for number in itertools.count())


def checkpointed() -> int:
    found = re.search(r"entry (\d+)", west.command("catalog", "checkpoint").stdout)
    return int(found[1]) if found else 0


def make_token() -> None:
    east.must("token", "create", next(NAMES), "--read", "plant")


with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    while east.status()["sequence"] < 128:
        make_token()
    while not checkpointed():
        make_token()
        time.sleep(1)
    for _ in range(3):
        make_token()
    west.catch_up()
    if not CONTROL:
        rig_of("backup").main_bucket(west).delete(f"catalog/log/{50:020}")
    time.sleep(12)
    print(west.must("standby", "switch"))
    done = west.command("backup", "kept")
    conclude(done.returncode != 0, f"the new primary's backup ended with {done.returncode}: {' '.join(done.stderr.split())}")
