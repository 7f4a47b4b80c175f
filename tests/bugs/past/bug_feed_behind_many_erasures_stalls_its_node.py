"""One consumer that is behind many final deletes stalls its node, so that another database's writes wait for longer than 5 s or fail.

Kind: outage
Promise: A slow consumer "holds up no write and no other consumer" (docs/use/feed.md); P5
Takes: plain use: many devices are erased, within the 100,000 final deletes that a database takes
Shows: always, in a debug build. A release build was not tried, and will stall for less long
Trigger: A cursor is taken, and one device writes 10,000 rows. Under `--undo-window 0s`, 90,000 others are then erased, by 90 InfluxQL statements. The consumer
    asks for two pages, beside a client that writes to another database through the same node. In the control its cursor is from after the deletes.
Expected: each of those writes gets 204 within 5 s.
Got: one waits for as long as the feed takes for 4,096 rows, or fails.
Cause: `Gone::takes` (crates/cuts/src/erased.rs) tries every later deletion of the table on each row. `pass_rows` (crates/feed/src/step.rs) does that
    for a whole step without a yield, on a thread that serves writes.
Siblings: bug_feed_behind_many_events_stalls_its_node.py. Under the default window, 25,000 of `delete --now` held writes for 2.2 s.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import wait_for
from finding import CONTROL, conclude
from rig import follow, site


def erase(part: int) -> None:
    def succeeds() -> bool:
        status, text, _ = plant.ask("POST", "/query", db="plant", q=f"DELETE FROM meter WHERE id =~ /^m{part:02}_/")
        return status == 200 and "error" not in text

    wait_for("a delete", succeeds)


def consume(cursor: str) -> None:
    for _ in range(2):
        time.sleep(1)
        status, text, _ = plant.ask("GET", "/api/feed", node=1, db="plant", cursor=cursor)
        cursor = json.loads(text.splitlines()[-1])["cursor"] if status == 200 else cursor


with site("--memory", "2GiB", "--undo-window", "0s", "--flush-interval", "200ms", nodes=2) as plant, ThreadPoolExecutor() as pool:
    plant.save("other", "meter kwh=1")
    plant.save("plant", "meter,site=north,id=k00_000 kwh=1 0")
    _, cursor = follow(plant, "plant")
    plant.save("plant", "\n".join(f"meter,site=north,id=k00_000 kwh=1 {number}" for number in range(10_000)))
    for part in range(90):
        plant.save("plant", "\n".join(f"meter,site=north,id=m{part:02}_{number:03} kwh=1 1" for number in range(1000)))
        erase(part)
    consumer, answers = pool.submit(consume, follow(plant, "plant")[1] if CONTROL else cursor), []
    while not consumer.done():
        began, status = time.monotonic(), plant.write("other", "meter kwh=1", 1)
        answers.append((time.monotonic() - began, status))
        time.sleep(0.05)
    slowest, failed = max(answers)[0], [status for _, status in answers if status != 204]
    conclude(slowest > 5 or bool(failed), f"the other database's slowest write took {slowest:.1f} s, and {len(failed)} of {len(answers)} failed")
