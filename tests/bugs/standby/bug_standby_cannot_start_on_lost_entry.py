"""A standby that has lost a recent entry which none of its nodes has in memory never follows again, though the primary has it.

Kind: outage
Promise: SB5, a standby "fetches again what its store loses" (docs/operate/standby.md)
Takes: a rare combination: a lost object, just after its cut or before a restart
Shows: always
Trigger: The standby is killed, loses its last entry but one, and starts again. The control loses nothing.
Cause: Only a node that has read the whole cut looks for lost entries (crates/standby/src/mirror/stock.rs).
"""

import time

from finding import CONTROL, conclude
from rig import attempt, column, last_words, pair, taker_of
from rigs import rig_of

with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    for name in ("one", "two"):
        east.must("token", "create", name, "--read", "plant")
    west.catch_up()
    west.kill(*west.nodes)
    if not CONTROL:
        bucket = rig_of("backup").main_bucket(west)
        for key in [sorted(bucket.keys("catalog/log/"))[-2], *bucket.keys("site/entries/")]:
            bucket.delete(key)
    west.revive()
    time.sleep(5)
    said = attempt(west, 40, "standby", "switch")
    is_well = taker_of("plant", "t v=2i 2", west) and column(west, "plant", "t") == [1, 2]
    conclude(not is_well, f"switch: {said}. Its last words: {last_words(west)}")
