"""`backup --keep 6m` keeps dated backups for six minutes and destroys the older ones, though a retention period that is spelt so is refused as ambiguous.

Kind: loss
Promise: O7; "keep each earlier backup in this place for so long"
Takes: operator's slip
Shows: always
Trigger: A place has a backup that is dated a day ago, and gets `--keep 6m`. The control writes `6months`.
Cause: src/backup/mod.rs read the period with no check of its unit.
Siblings: none
"""

from finding import CONTROL, conclude
from rigs import rig_of

base = rig_of("backup")

with base.small("--grace", "0s") as cluster, base.folder() as place:
    base.put_rows(cluster, "plant", 0, 10)
    base.must(cluster, "backup", place, "--keep", "30d")
    (index,) = (place / "dated/indexes").iterdir()
    yesterday = index.rename(index.with_name(str(int(index.name) - 86400)))
    status = base.command(cluster, "backup", place, "--keep", "6months" if CONTROL else "6m").returncode
    base.need(not CONTROL or status == 0, "a backup")
    is_kept = yesterday.exists()
conclude(not is_kept, f"the backup exits with {status}, and yesterday's is kept: {is_kept}")
