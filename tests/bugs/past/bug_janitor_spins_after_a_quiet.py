"""If the past outgrows `--undo-space` after a quiet, the coordinator lists the store and logs `the past has been shortened` in a tight loop, and frees nothing.

Kind: other
Promise: the past is bounded by `--undo-space`, and "the oldest part goes first" (docs/use/past.md)
Takes: plain use: a load or a merge after a quiet
Shows: always. The loop lasts a fifteenth of the quiet, so by reading 96 minutes for a nightly load. By reading 0.8.0 has it too, but counts only twice an hour
Trigger: 8 MB are loaded under a bound of 2 MiB, and merged after 40 s of quiet. A new database then brings on a count. In the control there is no quiet.
Cause: `whole_pass` in crates/shard/src/past/janitor.rs keeps at least a sixteenth of the horizon's age. No cut lies between the horizon and that time, so
    `shorten` moves nothing, the age does not fall, and `share` never becomes 0.
"""

import os
import time
from pathlib import Path

from finding import CONTROL, conclude
from rig import flush, need, site

with site("--undo-space", "2MiB", "--flush-interval", "4s", "--grace", "1s") as plant:
    for first in range(0, 4000, 400):
        plant.save("plant", "\n".join(f't s="{os.urandom(1000).hex()}" {first + n}' for n in range(400)))
        if first == 2000:
            flush(plant)
    flush(plant)
    for _ in range(44):
        time.sleep(1)
        if CONTROL:
            plant.save("other", "beat v=1")
    plant.must("database", "create", "nudge")
    time.sleep(5)
    said = Path(plant.nodes[0].entry["log"]).read_text().count("the past has been shortened")
    need(said, "the past to outgrow its bound")
    conclude(said > 50, f"the coordinator has logged {said} shortenings of the past")
