"""After a slot is lost whose rows are all flushed, `restore --db` of another database fails from later backups, though they have every row.

Kind: outage
Promise: docs/operate/backup.md, "Restoring one database"; docs/operate/damage.md, "Shards need it no more once the owners that hold its rows in memory have flushed"
Takes: a crash and one lost object
Shows: 3 runs of 3. 0.8.0 holds
Trigger: Rows are flushed, the node is killed before it has trimmed their slots, and the store loses one. Once the floor has risen, another database is
    written to, backed up and restored with `--accept-loss`. In the control nothing is lost.
Cause: crates/stream/src/writer/trim.rs:66 keeps the slot's place for the undo window, so each backup has it as a gap. src/backup/sandbox.rs:62 answers a get
    of a gap as a store that refuses, not as one that lacks the key.
    A shard with unflushed rows then never catches up, and the command gives up after minutes.
Siblings: a restore of the whole backup needs `--accept-loss`.
"""

import subprocess

from finding import CONTROL, conclude
from rig import command, count, flush, folder, main_bucket, need, put_rows, said, sites, until

with sites.site("--memory", "512MiB", "--grace", "0s", nodes=1) as plant, folder() as place:
    bucket = main_bucket(plant)
    put_rows(plant, "other", 0, 10)
    earlier = set(bucket.slots())
    put_rows(plant, "plant", 0, 10)
    slot = max(set(bucket.slots()) - earlier)
    put_rows(plant, "plant", 10, 10)
    flush(plant)
    plant.kill(*plant.nodes)
    need(slot in bucket.slots(), "a slot that is not trimmed yet")
    if not CONTROL:
        bucket.delete(slot)
    plant.revive()
    plant.await_ready()
    need(until(lambda: not earlier & set(bucket.slots()), 40), "the floor to rise")
    need((count(plant, "plant"), count(plant, "other")) == (20, 10), "all rows")
    put_rows(plant, "other", 10, 10)
    command(plant, "backup", place)
    try:
        argv = [plant.binary, "restore", place, "--db", "other", "--as", "copy", "--accept-loss"]
        answer = said(subprocess.run(argv, cwd=plant.folder, capture_output=True, text=True, timeout=30))
    except subprocess.TimeoutExpired:
        answer = "nothing within 30 s"
    rows = count(plant, "copy", seconds=2)
conclude(rows != 20, f"the copy has {rows} of 20 rows, and the restore says: {answer}")
