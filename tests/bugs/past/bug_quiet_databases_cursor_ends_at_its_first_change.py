"""The cursor of a quiet database is refused a moment after the first change that it has not passed, since other databases have aged it.

Kind: outage
Promise: A cursor "works for at least five minutes after the first change that it has not passed" (docs/use/feed.md)
Takes: plain use: a consumer that polls less often than `--undo-window` plus six minutes
Shows: always, in about seven minutes
Trigger: Under `--undo-window 10s`, a consumer has caught up with `alarms`. For seven minutes only `meters` is written. One alarm is then saved, and the
    consumer asks at once. In the control it also asks in between.
Expected: the alarm.
Got: 410, so the consumer must start from now, past the alarm.
Cause: A cursor names a slot of a stream that all databases share. `Janitor::pass` (crates/shard/src/past/janitor.rs) deletes that stream's tables of
    contents by their age, and `Past::rows` (crates/cuts/src/reel.rs) needs each of them to tell that its slots had none of the database's rows.
Siblings: by the code, the same under the default window, for a job that runs `follow --once` every other day.
"""

import time

from finding import CONTROL, conclude
from rig import follow, site

with site("--undo-window", "10s", "--flush-interval", "2s") as plant:
    plant.save("alarms", "alarm code=1 1")
    plant.save("meters", "meter kwh=1 0")
    _, cursor = follow(plant, "alarms")
    for second in range(430):
        plant.save("meters", f"meter kwh=1 {second}")
        cursor = follow(plant, "alarms", cursor)[1] if CONTROL else cursor
        time.sleep(1)
    plant.save("alarms", "alarm code=2 2")
    status, lines, end = plant.feed("alarms", cursor)
    conclude([it.get("fields") for it in lines] != [{"code": 2}], f"just after the first change, the feed gave {status} {lines or end}")
