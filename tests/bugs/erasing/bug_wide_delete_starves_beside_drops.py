"""A `DELETE` over many measurements gets 503 while another client keeps making and dropping measurements in its database.

Kind: other
Promise: none of the documents, since docs/reference/influxql.md gives the 8 tries. Release 0.5.0 answers 200
Takes: plain use, two clients at once
Shows: always, within a few rounds
Trigger: `DELETE WHERE host = 'a'` searches 1,000 measurements, while a client writes a new one and drops the one before, over and over. The control drops none.
Expected: the rows are deleted.
Got: 503, "others keep dropping its policies, measurements or fields", and nothing is deleted.
Cause: crates/influxql/src/request.rs, `erase`. The drop of any one measurement starts the whole search again, so a try succeeds only between two drops.
Siblings: bug_delete_fails_beside_drop.py, bug_delete_starves_beside_other_periods.py
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import rig

ROUNDS, is_over = 3 if CONTROL else 20, threading.Event()

with rig() as it, ThreadPoolExecutor(1) as pool:
    it.write("plant", [f"p{number},host=b v=1i" for number in range(1000)])

    def churn() -> None:
        for number in itertools.takewhile(lambda _: not is_over.wait(0.01), itertools.count()):
            it.try_write("plant", [f"a{(number + 1) % 50},host=a v=1i"])
            if not CONTROL:
                it.call("POST", "/query", {"db": "plant", "q": f"DROP MEASUREMENT a{number % 50}"})

    pool.submit(churn)
    try:
        answers = (it.call("POST", "/query", {"db": "plant", "q": "DELETE WHERE host = 'a'"}) for _ in range(ROUNDS))
        refusal = next((answer for answer in answers if "others keep dropping" in str(answer)), None)
    finally:
        is_over.set()

conclude(refusal is not None, f"a deletion gave {refusal}" if refusal else f"none of {ROUNDS} deletions gave up")
