"""A delete that is under way when the level rises answers that it is final, but an undelete brings its rows back.

Kind: wrong
Promise: E5, a final one says `this is final`, with `"undo_until": null` (docs/managing-data.md). "`undelete` takes back the table's last delete that was not
    final" (docs/past.md)
Takes: plain use
Shows: always. Release 0.8.0 does not have it
Trigger: Deletes without `--now` are sent every 20 ms, each from its own table, and their node stalls for a second while the level rises from 67.
    Without the stall it showed in 2 of 4 runs. In the control the level has risen before.
Cause: `remove` (crates/server/src/routes/configure/rows.rs) makes no offer if the level is below 90 when it begins, and gives no `Hint::Final` either. The
    draft goes by the catalog of its entry (`note_delete`, crates/catalog/src/draft/past.rs), and notes a delete that can be undone.
Siblings: rolling/bug_lowering_takes_back_undo_that_delete_has_just_offered.py. By reading, the rows also stay in the past and the feed for the undo window.
"""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from finding import CONTROL, conclude
from rig import count, need, site

TABLES = 25

with site("--failure-timeout", "20s", nodes=2, latency="50,5") as plant, ThreadPoolExecutor(TABLES) as pool:
    plant.save("plant", "\n".join(f"t{number},id=a kwh=1 1" for number in range(TABLES)))
    plant.must("upgrade", "lower", "--to", "0.7.0")
    if CONTROL:
        plant.must("upgrade", "finalize")
        time.sleep(2)

    def is_told_final(number: int) -> bool:
        time.sleep(number * 0.02)
        status, text, _ = plant.ask("POST", "/api/v3/delete", {"db": "plant", "table": f"t{number}", "tags": {"id": "a"}}, node=1)
        return status == 200 and not json.loads(text)["undo_until"]

    def comes_back(table: str) -> int:
        plant.ask("POST", "/api/v3/undelete", {"db": "plant", "table": table})
        return count(plant, "plant", table)

    answers = pool.map(is_told_final, range(TABLES))
    time.sleep(0.5)
    plant.nodes[1].send(signal.SIGSTOP)
    need(CONTROL or plant.ask("POST", "/api/upgrade/finalize")[0] == 200, "a raise")
    time.sleep(0.8)
    plant.nodes[1].send(signal.SIGCONT)
    final = [f"t{number}" for number, is_final in enumerate(answers) if is_final]
    back = sum(pool.map(comes_back, final))
    conclude(back > 0, f"{len(final)} of {TABLES} deletes answered that they were final, and undeletes brought back the rows of {back}")
