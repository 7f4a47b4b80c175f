"""While a script deletes retired devices one by one, large writes of other devices to that table get 503.

Kind: outage
Promise: E3, P7
Takes: plain use
Shows: always
Trigger: one client deletes a device's rows up to 40 times a second. Another sends 130,000 lines (25 MB) at a time, of other devices, to the same table.
    The control deletes from another table of that database.
Expected: 204. "A delete, drop or rename fails no write that does not name what it erases."
Got: 503 after 4 s, "a table or database was dropped during the write", for writes that take half a second in the control.
Cause: crates/ingest/src/resolve.rs (`advance`) and deliver.rs (`round`), through `Progress::must_resolve_again`. The receiver throws away
    all that it has parsed if the table's `invalidated` has moved, which every row deletion does, although a deletion changes no name or ID
    and the stream's writer would take the rows. So a body that takes longer to parse than the gap between two deletions is never sent.
Siblings: drops and renames of other fields move `invalidated` too.
"""

import itertools
import threading
from collections import Counter

from finding import CONTROL, conclude
from rig import Rig

WRITES, LINES = 4, 130_000

with Rig(3) as rig:
    sender, operator, done, deletes = rig.nodes[0], rig.nodes[1], threading.Event(), Counter()
    body = "\n".join(f"turbine,id=live{n % 1000} " + ",".join(f"f{it}={n}.5" for it in range(15)) + f" {n // 1000 + 1}" for n in range(LINES))
    sender.save("plant", body + "\nother,id=a v=1 1")

    def retire() -> None:
        for device in itertools.takewhile(lambda _: not done.wait(0.025), range(900)):
            order = {"db": "plant", "table": "other" if CONTROL else "turbine", "tags": {"id": f"retired{device}"}}
            deletes[operator.call("POST", "/api/v3/delete", order)[0]] += 1

    retiring = threading.Thread(target=retire)
    retiring.start()
    answers = [sender.call("POST", "/api/v3/write_lp?db=plant&precision=ns", body) for _ in range(WRITES)]
    done.set()
    retiring.join()
assert set(deletes) == {200}, deletes
failed = [it for it in answers if it[0] != 204]
conclude(bool(failed), f"{len(failed)} of {WRITES} writes of {len(body) / 1e6:.0f} MB failed beside {deletes[200]} deletions: {failed[:1]}")
