"""A `DELETE` over many measurements gets 503 at its first try if one of them is dropped while it searches.

Kind: other
Promise: docs/reference/influxql.md ("A statement is worked out again if its policies or measurements are dropped … After 8 tries it gets 503")
Takes: plain use, two requests at once
Shows: always, within a few rounds. Release 0.5.0 answers 200
Trigger: `DELETE WHERE host = 'a'` searches 1,500 measurements, and one `DROP MEASUREMENT` is sent meanwhile. The control sends it afterwards.
Expected: both succeed.
Got: 503, "a1 was dropped", and nothing is deleted.
Cause: crates/influxql/src/request.rs, `erase`. The search fails as any query of a dropped table does, and its error leaves the loop that would work the
    statement out again.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import need, rig

DELETE, ROUNDS = "DELETE WHERE host = 'a'", 20

with rig() as it, ThreadPoolExecutor(1) as pool:
    it.write("plant", [f"p{number},host=b v=1i" for number in range(1500)])
    for turn in range(1, ROUNDS + 1):
        it.write("plant", [f"a{turn},host=b v=1i"])
        began = time.monotonic()
        need(not it.influxql("plant", DELETE), "a deletion by itself")
        deletion = pool.submit(it.influxql, "plant", DELETE)
        time.sleep((time.monotonic() - began) * random.uniform(0.1, 0.6))
        if CONTROL:
            deletion.result()
        need(not it.influxql("plant", f"DROP MEASUREMENT a{turn}"), "the drop")
        if is_refused := "was dropped" in (error := deletion.result() or "success"):
            break

conclude(is_refused, f"in round {turn}, the deletion gave {error}")
