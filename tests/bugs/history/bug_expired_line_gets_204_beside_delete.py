"""A line that is past its retention gets 204 and is never shown, if its request adds a column while rows of that table are being deleted.

Kind: wrong
Promise: W1, E6, W22
Takes: plain use
Shows: always
Trigger: a database has kept one day from its creation. One client deletes retired devices. Another sends requests of three lines: a plain
    one, one with a new field, and one that is a year old. The control deletes from another table.
Expected: 400 that lists the old line and names the period. "204 means that every line is saved", and "a request with a bad line never gets it".
Got: 204 for some of the requests. No query shows the old line, and its sender is not told.
Cause: crates/ingest/src/resolve.rs (`is_repeat`, `is_waived`). A deletion makes the receiver resolve the request again. If the first attempt
    added a column, the second waives the retention for every line, also for those that the first attempt had refused as expired.
Siblings: a drop or rename of any field of the table, and the closing of a rollup's time, cause the same second attempt.
"""

import itertools
import threading
import time
from collections import Counter

from finding import CONTROL, conclude
from rig import Rig

WRITES, YEAR = 60, 365 * 86400 * 10**9

with Rig(3, store_flags=["--latency", "20,5"]) as rig:
    sender, operator, done, answers = rig.nodes[0], rig.nodes[1], threading.Event(), Counter()
    assert operator.call("POST", "/api/v3/configure/database", {"db": "plant", "retention_period": "1d"})[0] == 200
    sender.save("plant", "turbine,id=a v=1\nother,id=a v=1")

    def retire() -> None:
        for device in itertools.takewhile(lambda _: not done.wait(0.01), range(900)):
            operator.call("POST", "/api/v3/delete", {"db": "plant", "table": "other" if CONTROL else "turbine", "tags": {"id": f"retired{device}"}})

    retiring = threading.Thread(target=retire)
    retiring.start()
    for at in range(WRITES):
        answers[sender.write("plant", f"turbine,id=a v=1\nturbine,id=b new{at}=1\nturbine,id=old v=1 {time.time_ns() - YEAR}")] += 1
    done.set()
    retiring.join()
    shown = len(sender.rows("plant", "SELECT v FROM turbine WHERE id = 'old'"))
conclude(answers[204] > shown, f"{answers[204]} of {WRITES} requests with a line a year old got 204, and {shown} of those lines are shown: {dict(answers)}")
