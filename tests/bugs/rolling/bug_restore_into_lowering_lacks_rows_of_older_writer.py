"""Beside a node of 0.8.0, a restore to a time within an abandoned lowering succeeds, and lacks writes that were acknowledged seconds before that time.

Kind: wrong
Promise: P8 and PA3, "It has every write that was acknowledged a second before that time" (docs/past.md). A refusal would do
Takes: a rare combination, with no fault
Shows: always. A cluster that runs only 0.8.0 gives its past up when the lowering begins, and refuses the restore
Trigger: This release coordinates, and a node of 0.8.0 writes a stream. During a lowering, four databases get rows in turn. The lowering is
    abandoned, and for each row its database is restored to 1.6 s after it. In the control both nodes run this release.
Cause: A writer of 0.8.0 asks for no cut during a lowering, and this coordinator keeps the horizon. It cuts after the lowering's own entries, so `lull_after`
    (crates/cuts/src/search.rs) finds no `DESCENT` record after the last cut, and takes the lull for a quiet time.
Siblings: bug_restore_after_abandoned_lowering_lacks_rows.py. That writer also trims without packing meanwhile, so restores to times before the lowering get 409.
"""

import os
import time

from finding import CONTROL, conclude
from rig import NEW, START, need, rfc3339, site

DATABASES = [f"plant{number}" for number in range(4)]

with site("--flush-interval", "10m", "--streams", "2", nodes=2) as plant:
    cluster = plant.cluster
    coordinator = plant.node = cluster.view()["coordinator"]
    cluster.restart(next(it for it in cluster.names if it != coordinator), NEW if CONTROL else os.environ["WINDLASS_0_8_BINARY"])
    time.sleep(3)
    for db in DATABASES:
        plant.save(db, f"alarm code=0 {START}")
    moments = []
    with plant.slow_export():
        plant.must("POST", "/api/upgrade/lower?to=0.7.0")
        # Any entry is followed by a cut, so the streams' floors must have risen.
        time.sleep(13)
        for code, db in enumerate(DATABASES * 2, 1):
            plant.save(db, f"alarm code={code} {START + code}")
            time.sleep(1.6)
            moments.append((code, db, rfc3339(time.time())))
            time.sleep(0.2)
        need(cluster.view()["coordinator"] == coordinator, "the coordinator has changed")
        plant.must("POST", "/api/upgrade/abandon")
    time.sleep(2)
    lacking, refused = [], []
    for code, db, moment in moments:
        status, answer = plant.call("POST", "/api/v3/restore", {"db": db, "at": moment, "as": f"copy{code}"})
        need(status in (200, 400, 409), f"the restore got {status}: {answer}")
        if status != 200:
            refused.append(code)
        elif not plant.rows(f"copy{code}", f"SELECT code FROM alarm WHERE code = {code}"):
            lacking.append(code)

conclude(bool(lacking), f"of 8 restores, each to 1.6 s after an alarm was saved, {len(lacking)} succeeded without it, and {len(refused)} were refused")
