"""After about a hundred final deletes from a table that is often dropped and filled anew, its database refuses all others until the undo window ends.

Kind: outage
Promise: "A database takes 100,000 final deletes within one undo window" (docs/use/past.md); E10: "There is no limit on deletions over time"
    (docs/use/managing-data.md)
Takes: plain use
Shows: always. Release 0.8.0 takes them all
Trigger: A job has dropped and filled `latest` 999 times within the window, as one that runs each minute does. 100 customers are erased from it with
    `--now`, and then one from another table. In the control the job's drops were final.
Expected: all 101 deletes succeed.
Got: the last gets 400, "there may be at most 100000 final deletions". On the way, each 21st gets 503 for 20,000 deletions in force.
Cause: `delete_from_namesakes` (crates/catalog/src/draft/past.rs) makes one more deletion for each dropped table of the name, and each counts
    towards the database's limits.
Siblings: the feed gives the event `delete` once for each namesake too.
"""

import time

from finding import CONTROL, conclude
from rig import need, order, site


def erase(table: str, customer: int) -> tuple[int, str]:
    for _ in range(600):
        status, text, _ = plant.ask("POST", "/api/v3/delete", {"db": "plant", "table": table, "tags": {"customer": f"c{customer}"}, "now": True})
        if status != 503:
            break
        time.sleep(0.1)
    need(status != 503, f"deletions to be retired: {text}")
    return status, text


with site("--flush-interval", "1s") as plant:
    for _ in range(999):
        plant.save("plant", "latest,customer=c1 kwh=1 1")
        order(plant, "DELETE", "configure/table", db="plant", table="latest", now=str(CONTROL).lower())
    plant.save("plant", "latest,customer=c1 kwh=1 1\nmeter,customer=c1 kwh=1 1")
    answers = [erase("latest", customer) for customer in range(100)] + [erase("meter", 1)]
    refused = [it for it in answers if it[0] != 200]
    conclude(bool(refused), f"{len(refused)} of {len(answers)} final deletes were refused: {refused[:1]}")
