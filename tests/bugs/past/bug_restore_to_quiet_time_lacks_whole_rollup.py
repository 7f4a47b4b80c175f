"""After `retain --now`, a restore to a quiet time succeeds without any of a rollup's figures, though all had been stored well before that time.

Kind: loss
Promise: a restore has every write that was acknowledged a second before its time, and after a final retention it lacks only "the figures of those that were
    not rolled up by its time" (docs/use/past.md)
Takes: plain use, in a cluster that gets no writes for a while
Shows: always, also in 0.8.0. The roll-up must outlast the last cut, so 500 rows are too few
Trigger: History is loaded and gets a rollup, whose figures `system.segments` lists some seconds later. Nothing is written until after the time that is restored.
    The raw rows then get a day with `--now`. The control writes one line to another database before that time.
Cause: A roll-up asks for no cut, so the restore uses the last one from before it, however long ago that was, and `manifest_below` gives the version without
    the figures. The scrub frees that version's raw rows, since the present's rollup has taken over.
Siblings: by reading, the same for rows that are flushed and rolled up after a cluster's last write.
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from rig import DAY, SECOND, count, flush, need, quiet_moment, rows, site

DEVICES, READINGS = 2000, 600

with site("--flush-interval", "2s") as plant:
    first, stored = (time.time_ns() // DAY - 40) * DAY, "SELECT sum(bytes) AS bytes FROM system.segments WHERE rollup IS NOT NULL"
    for batch in range(0, DEVICES, 50):
        lines = (f"meter,id=m{id} v={n * id % 977}i {first + n * 5400 * SECOND}" for id in range(batch, batch + 50) for n in range(READINGS))
        plant.save("plant", "\n".join(lines))
    plant.must("rollup", "create", "--db", "plant", "ten", "--every", "10min")
    flush(plant)
    wait_for("the figures", lambda: count(plant, "plant", "system.segments", "rollup IS NOT NULL"))
    time.sleep(5)
    figures = rows(plant, "plant", stored)
    if CONTROL:
        plant.save("other", "beat v=1")
    moment = quiet_moment()
    need(rows(plant, "plant", stored) == figures, "the roll-up to have ended")
    plant.must("database", "retain", "plant", "1d", "--now")
    time.sleep(16)
    said = plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy").strip()
    source, copy = (count(plant, db, "ten.meter") for db in ("plant", "copy"))
    need(source == DEVICES * READINGS, "the source's figures")
    conclude(copy != source, f"the source's rollup counts {source} rows, and the copy's {copy}; {said}")
