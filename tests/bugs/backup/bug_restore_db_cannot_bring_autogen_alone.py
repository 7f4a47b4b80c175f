"""A dropped database cannot be restored under its own name while one of its retention policies exists, as when a device has written to it since.

Kind: other
Promise: O6
Takes: plain use
Shows: always
Trigger: `plant` and `plant/week` are backed up, and `plant` is dropped for good. A client goes on writing to `plant/week`. In the control it does not.
Expected: some form of `restore --db` brings `plant` back and leaves the new rows alone, as `--db plant` does in 0.5.0. docs/operate/backup.md says that
    `--db plant/rp` restores one policy alone, and docs/reference/influxql.md that the commands take `plant/autogen` for `plant`.
Got: `--db plant` says "database plant/week already exists", also with --accept-loss, and `--db plant/autogen --as plant` says "the backup has no
    database plant/autogen". Only dropping `plant/week`, with its new rows, makes room.
Cause: src/backup/family.rs, `members` and `check_cluster`. Every policy of the backup must be free, and `autogen` cannot be named alone.
Siblings: a drop by 0.5.0 leaves the policies in place, so there it takes no write.
"""

from finding import CONTROL, conclude
from network import call
from rig import command, count, folder, must, need, put_rows, small

with small() as cluster, folder() as place:
    for db in ("plant", "plant/week"):
        put_rows(cluster, db, 0, 100)
    must(cluster, "backup", place)
    need(call(cluster, cluster.nodes[0], "DELETE", "/api/v3/configure/database?db=plant&now=true")[0] == 200, "the drop")
    if not CONTROL:
        put_rows(cluster, "plant/week", 100, 1)
    for words in (["plant"], ["plant", "--accept-loss"], ["plant/autogen", "--as", "plant"]):
        if count(cluster, "plant") is None:
            command(cluster, "restore", place, "--db", *words)
    rows, newer = count(cluster, "plant"), count(cluster, "plant/week")
conclude(rows != 100 or not newer, f"plant has {rows} of 100 rows, and plant/week has {newer}")
