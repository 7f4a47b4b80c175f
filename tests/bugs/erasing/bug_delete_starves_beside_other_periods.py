"""A `DELETE` gets 503 for as long as a script gives shorter periods to other tables of its database.

Kind: outage
Promise: docs/reference/influxql.md, which gives a silent writer as the only reason for which `DELETE` gets 503
Takes: plain use, two clients at once
Shows: always. It came with the fix that searches again for rows just hidden, and 0.5.0 carries every statement out
Trigger: `DELETE` searches a table of 200,000 series while other tables are given 30 days, one after another. In the control they are given `forever`.
Expected: it succeeds, since no row of its table is hidden.
Got: it searches eight times, and gets 503.
Cause: crates/catalog/src/undo.rs, `may_have_hidden_rows`. `Database::shortened` is one stamp for the database and all of its tables.
Siblings: `DROP SERIES` with `WHERE`. A rename of a field counts too, though it hides nothing.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import need, rig

OTHERS, STATEMENTS, done = 500, 3, threading.Event()

with rig() as it, ThreadPoolExecutor(1) as pool:
    for first in range(0, 200_000, 50_000):
        it.write("plant", [f"big,h=h{at} v=1i" for at in range(first, first + 50_000)])
    it.write("plant", [f"other{at} v=1i" for at in range(OTHERS)])

    def retain_others() -> None:
        for turn in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            period = "forever" if CONTROL else f"{720 - turn // OTHERS}h"
            answer = it.call("PUT", "/api/v3/configure/table", body={"db": "plant", "table": f"other{turn % OTHERS}", "retention_period": period})
            need(answer[0] in (200, 503, 504), answer)

    script = pool.submit(retain_others)
    try:
        errors = [it.influxql("plant", f"DELETE FROM big WHERE h =~ /^h{at + 1}.$/") for at in range(STATEMENTS)]
    finally:
        done.set()
    script.result()

refused = [error for error in errors if error]
conclude(bool(refused), f"{len(refused)} of {STATEMENTS} statements were refused: {refused[:1]}")
