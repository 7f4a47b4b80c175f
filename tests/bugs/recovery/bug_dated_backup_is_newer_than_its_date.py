"""A dated backup has rows from after its date, and a second one within the same second takes its place.

Kind: wrong
Promise: "`--at` takes the last that had finished by that time", and "Each run then also stays as a dated backup" (docs/operate/backup.md)
Takes: plain use
Shows: always, unless each backup takes most of a second
Trigger: Ten backups of a stopped cluster follow each other, with `--keep`. The control takes one, and looks only at the number of dates.
Cause: crates/backup/src/dated.rs rounded the date down.
Siblings: none
"""

import time
from datetime import datetime

from finding import CONTROL, conclude
from rigs import rig_of

base = rig_of("backup")

with base.small("--grace", "0s") as cluster, base.folder() as place:
    base.put_rows(cluster, "plant", 0, 10)
    base.stop(cluster)
    began = []
    for _ in range(1 if CONTROL else 10):
        began.append(time.time())
        base.must(cluster, "backup", place, "--keep", "1d")
    dates = [datetime.fromisoformat(line).timestamp() for line in base.must(cluster, "backup", place, "--list").splitlines()]
    base.need(dates[-1] <= time.time(), "a date that has come")
early = 0 if CONTROL else sum(date < start for date, start in zip(dates, began, strict=False))
conclude(len(dates) != len(began) or early > 0, f"{len(began)} backups left {len(dates)} dates, of which {early} lie before their backup began")
