"""One consumer that is many events behind stalls its node, so that another database's writes wait for longer than 5 s or fail.

Kind: outage
Promise: A slow consumer "holds up no write and no other consumer" (docs/use/feed.md); P5
Takes: plain use: a load that makes very many tables, while a consumer follows their database
Shows: always, in debug builds of this release and of 0.8.0. A release build was not tried, and may need more tables
Trigger: A cursor is taken, and 150,000 tables are written. The consumer then asks for two pages, beside a client that writes to another database
    through the same node. In the control its cursor is from after the load.
Expected: each of those writes gets 204 within 5 s.
Got: they wait for 10 s or fail. The other node evicts this one, and again at each later page.
Cause: For each event of an entry, `pass_entry` (crates/feed/src/step.rs) goes twice through all the events from there to the present, in `table_before`
    and `dropped_tables`. An entry has thousands, and the loop runs without a yield on a thread that serves writes.
Siblings: one InfluxQL `DELETE` of 19,000 series held writes for 0.9 s, and so did a drop of 1,000 fields from a table of 100,000.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import follow, site


def consume(cursor: str) -> None:
    for _ in range(2):
        time.sleep(1)
        status, text, _ = plant.ask("GET", "/api/feed", node=1, db="plant", cursor=cursor)
        cursor = json.loads(text.splitlines()[-1])["cursor"] if status == 200 else cursor


with site("--memory", "2GiB", nodes=2) as plant, ThreadPoolExecutor() as pool:
    plant.save("plant", "first v=1 1")
    plant.save("other", "meter kwh=1")
    _, cursor = follow(plant, "plant")
    for part in range(15):
        plant.save("plant", "\n".join(f"sensor{part}_{number} v=1 1" for number in range(10_000)))
    consumer, answers = pool.submit(consume, follow(plant, "plant")[1] if CONTROL else cursor), []
    while not consumer.done():
        began, status = time.monotonic(), plant.write("other", "meter kwh=1", 1)
        answers.append((time.monotonic() - began, status))
        time.sleep(0.05)
    slowest, failed = max(answers)[0], [status for _, status in answers if status != 204]
    conclude(slowest > 5 or bool(failed), f"the other database's slowest write took {slowest:.1f} s, and {len(failed)} of {len(answers)} failed")
