"""A consumer that is catching up never gets some rows, and is told that it has caught up, if a field's drop becomes final and the coordinator restarts.

Kind: loss
Promise: P9, "It delivers every acknowledged row at least once ... or it fails. It never skips" (docs/use/feed.md)
Takes: a rare combination: a short `--undo-window`, a final delete just before the rows, a drop of a field, and a restart
Shows: always. Release 0.8.0 has it too
Trigger: A row of another table is deleted with `--now`. Agents then fill some slots with several batches each, and these go into the same reel. An answer is
    full in the middle of such a slot. A field of those rows is dropped, its window ends, and the node is restarted. The control restarts nothing.
Cause: `seal_of` (crates/feed/src/step.rs) takes a slot that is stamped after the last erasure for one that no scrub can change, and keeps only its count of
    rows. But a scrub chooses reels by their first stamp, and then takes all that is destroyed by now out of each slot (`Erased::scrub`,
    crates/cuts/src/erased.rs). That includes a field whose drop has lapsed, which notes no erasure. The count stays, and the order does not.
Siblings: bug_feed_skips_rows_after_final_field_drop.py.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from finding import CONTROL, conclude
from rig import flush, follow, need, order, site

AGENTS, ROUNDS, SERIES = 8, 5, 1000

with site("--flush-interval", "4s", "--wal-linger", "100ms", "--undo-window", "2s", "--grace", "0s") as plant:
    order(plant, "POST", "configure/database", {"db": "plant"})
    _, cursor = follow(plant, "plant")
    time.sleep(1.5)
    plant.save("plant", "turbine,id=0 kw=-1i,typo=0i 0\nmeter,customer=c17 kw=-1i 0")
    order(plant, "POST", "delete", {"db": "plant", "table": "meter", "tags": {"customer": "c17"}, "now": True})

    def send(reading: int) -> None:
        lines = (f"turbine,id={id} kw={reading * SERIES + id}i,typo=0i {reading + 1}" for id in range(SERIES))
        need(plant.write("plant", "\n".join(lines)) == 204, "a write")

    with ThreadPoolExecutor(AGENTS) as agents:
        list(agents.map(send, range(AGENTS * ROUNDS)))
    flush(plant)
    time.sleep(8)
    status, text, headers = plant.ask("GET", "/api/feed", db="plant", cursor=cursor)
    need(status == 200 and headers["Windlass-Caught-Up"] == "false", "a full answer")
    *lines, last = map(json.loads, text.splitlines())
    plant.must("field", "drop", "--db", "plant", "turbine", "typo")
    wait_for("the drop to become final", lambda: not order(plant, "GET", "configure/undrop"))
    if not CONTROL:
        plant.nodes[0].restart()
    time.sleep(8)
    lines += follow(plant, "plant", last["cursor"])[0]
    written = set(range(AGENTS * ROUNDS * SERIES))
    missed = written - {line["fields"]["kw"] for line in lines if "time" in line}
    conclude(bool(missed), f"the feed has caught up, and never delivered {len(missed)} of {len(written)} acknowledged rows")
