"""Once one database has had over 20,000 final deletes within the undo window, the past of all databases is given up, and their deletes are final.

Kind: loss
Promise: E19, PA1 and PA8, "`windlass undelete` takes it back within `--undo-window`" (docs/use/managing-data.md). docs/use/past.md shortens the past only for lack
    of room, and docs/use/managing-data.md says "There is no limit on deletions over time"
Takes: a rare combination, with no fault: a job that erases 20,001 customers in a day
Shows: always
Trigger: Rows of `plant` are deleted by mistake, with a day to undo that. `crm` then gets 20,001 deletes with `--now`. The node is restarted, only so that the
    janitor's half-hourly pass comes at once. In the control there are 19,999.
Cause: crates/shard/src/past/janitor.rs, `shortage`. Each final delete stays on record while the past before it is kept. With more than
    `MAX_DELETES_PER_DATABASE` in any one database, the janitor moves the horizon, which is the whole cluster's.
Siblings: under `--undo-window 0s`, a few InfluxQL statements make as many, and the pass then takes every feed's reels before their five minutes.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import count, need, order, quiet_moment, site


def erase(number: int) -> None:
    # Each covers an earlier one, so none waits for a retirement.
    order(plant, "POST", "delete", {"db": "crm", "table": "visit", "tags": {"customer": f"c{number % 50}"}, "now": True})


with site("--grace", "0s") as plant:
    plant.save("plant", "turbine,id=a kw=1 1\nturbine,id=b kw=1 1")
    plant.save("crm", "visit,customer=c0 pages=1i 1")
    quiet_moment()
    need(order(plant, "POST", "delete", {"db": "plant", "table": "turbine", "tags": {"id": "a"}})["undo_until"], "a delete that can be undone")
    with ThreadPoolExecutor(48) as pool:
        list(pool.map(erase, range(19_999 if CONTROL else 20_001)))
    plant.nodes[0].restart()
    time.sleep(8)
    status, text, _ = plant.ask("POST", "/api/v3/undelete", {"db": "plant", "table": "turbine"})
    shown = count(plant, "plant", "turbine")
    conclude(shown != 2, f"the undelete in the other database got {status} {text}, and its table has {shown} of 2 rows")
