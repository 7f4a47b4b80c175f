"""After `restore --db` of a very wide table, `undelete` brings rows into it that nobody wrote.

Kind: wrong
Promise: B1; the copy "gets the tables, columns, rows" of the backup (docs/operate/backup.md)
Takes: a table whose columns' names take over 900 KiB, and one `undelete` too many
Shows: always
Trigger: The table is backed up and restored under another name, and `undelete` is run on the copy. In the control it has fewer fields.
Cause: src/backup/one_database.rs, `declare`, adds the last columns by rows, and deleted those without `now`.
Siblings: none
"""

import time

from finding import CONTROL, conclude
from network import save
from rigs import rig_of

base = rig_of("backup")

with base.small("--grace", "0s") as cluster, base.folder() as place:
    fields = ",".join(f"{'f' * 1000}{number}=1i" for number in range(100 if CONTROL else 1200))
    save(cluster, cluster.nodes[0], "plant", f"t {fields} {base.START}")
    base.must(cluster, "backup", place)
    base.must(cluster, "restore", place, "--db", "plant", "--as", "copy")
    time.sleep(2)
    status = base.command(cluster, "undelete", "--db", "copy", "t").returncode
    rows = base.count(cluster, "copy")
conclude(rows != 1, f"the undelete exits with {status}, and the copy of one row has {rows}")
