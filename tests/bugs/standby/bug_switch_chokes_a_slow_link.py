"""`switch` fills a slow link with its own copy of the feeds, so a standby that kept up falls back by over a minute, and the switch is refused.

Kind: outage
Promise: docs/operate/standby.md: "A switch first copies the feeds' last six minutes, newest first, for up to 45 s", after which only older cursors are given up
Takes: plain use, on a link that cannot carry six minutes' rows in about a minute
Shows: always, after the command's 70 s. 0.8.0 has it too
Trigger: The primary has taken 30 MB, and the standby has all of it. The link carries 2 Mbit/s, the primary takes ten short rows a second, and the lag is
    about a second. In the control the primary has taken 1 MB.
Cause: `bring_reels_ahead` in crates/standby/src/mirror/reels.rs stops waiting after 45 s, but the `Copy` requests that it has dealt out run on in
    `fetch_and_store`. It takes a reel for 256 KiB, so each is many times the 4 MiB that a batch should have. The slots of each round wait behind their
    replies, and no round ends within `CAUGHT_UP` for the 25 s of `SWITCH_PATIENCE`.
Siblings: A second try was refused too, at a lag of 140 s. At 8 Mbit/s and 80 MB the first was refused. All that lag is lost if the primary fails
    meanwhile, or if the operator follows the refusal's hint and promotes. By reading, `bring_undeletes` abandons its copies in the same way.
"""

import threading
import time

from finding import CONTROL, conclude
from rig import attempt, need, pair
from rigs import rig_of
from slow_link import megabyte, narrow

buckets = rig_of("backup")

with pair("--memory", "1GiB") as (east, west):
    for number in range(1 if CONTROL else 30):
        east.save("plant", megabyte(number))
    buckets.flush(east)
    buckets.let_the_wal_go(east)
    west.catch_up()
    narrow(f"tcp sport {east.port + 400}", 2)
    is_over = threading.Event()

    def trickle() -> None:
        while not is_over.wait(0.1):
            east.write("live", f"t v=1 {time.time_ns()}")

    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(3)
    west.catch_up()
    before = west.standing()["lag_seconds"]
    need(before < 3, "a standby that keeps up")
    said = attempt(west, 120, "standby", "switch")
    after = west.standing()
    is_over.set()
conclude("is the primary now" not in said, f"the lag was {before} s and is {after.get('lag_seconds')} s, and the switch says: {said}")
