"""A restore puts no landmarks, so a restored or moved bucket that loses a stream's last slot before the first start answers without its rows.

Kind: loss
Promise: W34; O8. "What cannot be noticed" in docs/operate/damage.md does not have it
Takes: one lost object between a restore and the first start
Trigger: A cluster with unflushed rows is backed up and restored to another store, which loses the last slot with rows. The node then starts there. In the
    control nothing is lost.
Cause: A backup leaves the landmarks out, and crates/backup/src/restore.rs writes no new ones, though it knows the last entry and each stream's end. After a
    move, the seal that lies just past the lost slot is not taken as a witness either.
Releases: 0.8.0 has no landmarks, and loses the rows too.
Siblings: lost_slots_pass_for_the_end_of_their_stream. By reading, the same for the last order's entry. `repair --backup` brings the rows back, if it is run.
"""

import time

from finding import CONTROL, conclude
from proxy import minio
from rig import count, folder, kill, main_bucket, need, new_bucket, put_rows, small, starts, tool

with minio() as gateway, small("--grace", "0s") as cluster, folder() as place:
    old, new, (node,) = main_bucket(cluster), new_bucket(gateway), cluster.nodes
    put_rows(cluster, "plant", 0, 10)
    put_rows(cluster, "plant", 10, 10)
    last = old.slots()[-1]
    time.sleep(2.5)
    kill(cluster)
    need(not tool("backup", place, *old.flags()).returncode and not tool("restore", place, *new.flags()).returncode, "a restore")
    if not CONTROL:
        new.delete(*[key for key in new.slots() if key >= last])
    verified = tool("verify", *new.flags()).returncode
    argv = node.entry["argv"]
    argv[argv.index("--store") + 1], argv[argv.index("--store-bucket") + 1] = new.url, new.name
    node.entry["env"] |= {"WINDLASS_STORE_ACCESS_KEY": new.access_key, "WINDLASS_STORE_SECRET_KEY": new.secret_key}
    rows = count(cluster, "plant", seconds=5) if starts(cluster) else None
    need(rows is not None or verified, "an answer, or damage that is reported")
conclude(rows not in (None, 20), f"a query gives {rows} of 20 rows, and verify exits with {verified}")
