"""A customer who was erased with `--now` shows in a later restore, if the database was dropped earlier that day and agents have made it anew.

Kind: leak
Promise: PA11, "`--now`, on a delete ... also reaches the past and the feed. The rows are hidden there at once, and a restore to an earlier time
    succeeds without them" (docs/use/past.md). Its exceptions are backups and earlier copies
Takes: plain use
Shows: always
Trigger: `plant` is dropped, and its agents go on writing. `delete --db plant meter --tag customer=c17 --now` says that it is final, and
    `restore --db plant` names a time before the drop. The control drops the table instead.
Cause: `delete_from_namesakes` (crates/catalog/src/draft/past.rs) looks only among the dropped tables of the same database. A restore looks the
    database's name up in the catalog of its time (crates/shard/src/past/restore.rs, `prepare_restore`), and so finds the dropped one.
Siblings: bug_final_retention_misses_table_before_its_drop.py.
"""

from finding import CONTROL, conclude
from rig import count, need, order, quiet_moment, site

with site() as plant:
    plant.save("plant", "meter,customer=c1 kwh=1 1\nmeter,customer=c17 kwh=1 1")
    moment = quiet_moment()
    if CONTROL:
        order(plant, "DELETE", "configure/table", db="plant", table="meter")
    else:
        order(plant, "DELETE", "configure/database", db="plant")
    plant.save("plant", "meter,customer=c1 kwh=2 2\nmeter,customer=c17 kwh=2 2")
    need("this is final" in plant.must("delete", "--db", "plant", "meter", "--tag", "customer=c17", "--now"), "a final delete")
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    restored = count(plant, "copy", "meter", "customer = 'c17'")
    conclude(restored > 0, f"a later restore has {restored} rows of the erased customer")
