"""After the level has risen from 67, `verify` calls a sound bucket damaged for a day, if a shard had been split before.

Kind: wrong
Promise: P1, "`verify` then finds the bucket sound", and B6
Takes: plain use
Shows: always. Release 0.8.0 does not check the past's segments, and calls the same bucket sound
Trigger: At level 67, a shard is split, and its heirs compact its segment some seconds apart. A minute later the first heir deletes that segment, and the
    level is raised just then, as at the end of an upgrade from 0.7.0. In the control it is migrated once the second heir's minute is over too.
Cause: Each heir finds that none lists the segment, waits 30 s for unknown scans, and calls `delete_unlisted` (`sweep_ancestors`, crates/shard/src/sweep.rs).
    By then the second sees a horizon, so it puts a marker for a segment that is gone, and that no cut ever listed. `damage_of`
    (crates/shard/src/audit/kept.rs) takes that for a lost segment of the past.
Siblings: A raise after a lowering, in which all heirs rewrite at once, and a lowering that is abandoned in its last step. By reading, also a short
    `--undo-window`, if the janitor deletes the segment between the two heirs' markers.
"""

import signal
import time

from cluster import lower_to_67
from finding import CONTROL, conclude
from rig import NEW, OLD, START, need, site, within
from rigs import rig_of

APART = 6

with site("--flush-interval", "10m", "--split-above", "2000", "--balance-interval", "500ms", binary=OLD, nodes=2) as plant:
    cluster = plant.cluster
    entry = cluster.entries[plant.node]
    url, name = (entry["argv"][entry["argv"].index(flag) + 1] for flag in ("--store", "--store-bucket"))
    bucket = rig_of("backup").Bucket(url.split(",")[0], entry["env"]["WINDLASS_STORE_ACCESS_KEY"], entry["env"]["WINDLASS_STORE_SECRET_KEY"], name)

    def save():
        plant.save("plant", "\n".join(f"meter,id=m{number} kwh=1 {START}" for number in range(1000)))

    def on(node, what):
        need(cluster.ask(node, f"/api/node/{what}", "POST", b"")[0] < 300, f"{node} did not {what}")

    def is_split():
        save()
        return len({row.get("owner") for row in plant.rows("plant", "SELECT owner FROM system.shards")} - {None}) > 1

    lower_to_67(cluster.folder)
    save()
    for node in cluster.names:
        on(node, "flush")
    inherited = {key for key in bucket.keys("shard/") if "-" in key}
    need(inherited and within(30, is_split), "the shard was not split")
    time.sleep(1)
    save()
    for node in cluster.names:
        on(node, "flush")
        on(node, "compact")
        time.sleep(APART)
    need(within(90, lambda: not inherited & set(bucket.keys("shard/"))), "the inherited segment was not deleted")
    time.sleep(APART + 2 if CONTROL else 0)
    for node in cluster.names:
        cluster.stop(node, signal.SIGKILL)
    for node in cluster.names:
        cluster.restart(node, NEW)
    time.sleep(APART + 2)
    need(plant.rows("plant", "SELECT count(*) AS n FROM meter") == [{"n": 1000}], "rows are missing")
    # The new owners sweep within a minute.
    within(70, lambda: cluster.run("verify").returncode != 0 or time.sleep(2))
    done = cluster.run("verify")

conclude(done.returncode != 0, f"verify exited with {done.returncode}: {' '.join((done.stdout + done.stderr).split())}")
