"""A restore shows raw rows that a final delete named, if they are in a dropped database of its name, in a rollup's closed bucket that the delete cuts.

Kind: leak
Promise: "A final delete ... also reaches the dropped tables and databases of that name", and "a restore to an earlier time succeeds without them"
    (docs/use/past.md). A delete "reaches rollups too, or is refused" (docs/use/managing-data.md)
Takes: a rare combination
Shows: always. Release 0.8.0 has it too, since its deletes reach no namesake
Trigger: Raw rows expire under a rollup. Their database is dropped, and an agent makes it anew. A customer is then deleted with `--now`, up to a time within
    their bucket. In the control that time is the bucket's end.
Expected: the copy lacks the row, or the delete or the restore is refused.
Cause: `within_whole_buckets` (crates/catalog/src/draft/namesakes.rs) narrows the repeated delete to whole buckets, and its echo has the narrowed times. The
    figure cannot be divided, but the past still has that bucket's raw rows, which are neither hidden nor scrubbed.
Siblings: bug_dropped_tables_rollup_refuses_final_delete.py.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, count, need, order, quiet_moment, rfc3339, site

with site() as plant:
    order(plant, "POST", "configure/database", {"db": "plant", "retention_period": "10s"})
    order(plant, "POST", "configure/rollup", {"db": "plant", "name": "two", "every": "2s"})
    start = int(time.time()) // 2 * 2
    plant.save("plant", f"meter,customer=c17 kwh=1 {start * SECOND}")
    moment = quiet_moment()
    need(count(plant, "plant", "meter") == 1, "a row that has not expired yet")
    time.sleep(max(0, start + 14 - time.time()))
    # This closes the expired time at once. The coordinator would within minutes.
    plant.must("database", "retain", "plant", "20s")
    plant.must("database", "drop", "plant")
    plant.save("plant", "meter,customer=c18 kwh=2")
    stop = rfc3339(start + (2 if CONTROL else 1))
    deleted = plant.command("delete", "--db", "plant", "meter", "--tag", "customer=c17", "--stop", stop, "--now")
    restored = plant.command("restore", "--db", "plant", "--at", moment, "--as", "copy")
    shown = count(plant, "copy", "meter") if deleted.returncode == restored.returncode == 0 else 0
    conclude(shown > 0, f"the delete said '{(deleted.stdout + deleted.stderr).strip()}', and the copy has {shown} of its rows {restored.stderr}")
