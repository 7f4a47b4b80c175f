"""Two databases that are restored to the same time, just ahead of the node's clock, show a write without an earlier one.

Kind: wrong
Promise: P8; "That holds across databases that are restored to the same time" (docs/use/past.md)
Takes: plain use, with a client whose clock is under a second ahead
Shows: mostly at the first try
Trigger: `at` is 0.9 s ahead when the first restore is sent. In the control both are sent 3 s later.
Cause: The route lets `at` be up to SKEW ahead, and takes the last cut so far. The second restore finds a later cut before that time.
"""

import itertools
import threading
import time

from finding import CONTROL, conclude
from rig import need, rfc3339, site

with site() as east:
    done = threading.Event()

    def write() -> None:
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            for db in "ab":
                east.save(db, f"t v={number}i {number}")

    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    time.sleep(5)
    for turn in range(5):
        at = rfc3339(time.time() + 0.9)
        time.sleep(3 if CONTROL else 0)
        for db in "ab":
            status, text, _ = east.ask("POST", "/api/v3/restore", {"db": db, "at": at, "as": f"{db}{turn}"})
            need(status == 200, text)
            time.sleep(1.5)
        a, b = (east.sql(f"{db}{turn}", "SELECT max(v) AS v FROM t")[0]["v"] for db in "ab")
        if b > a:
            break
    done.set()
    writer.join()
    conclude(b > a, f"each number went to a and then to b; restored to {at}, a has up to {a} and b up to {b}")
