"""Under a rollup, the raw rows that `retain --now` erases stay in the past if their bucket had not wholly expired then, also once it is sealed.

Kind: leak
Promise: "A shorter retention takes the rows of its own tables that were too old at that moment", and "under a rollup those raw rows are rewritten once it has
    taken over from them" (docs/use/past.md)
Takes: plain use. It is up to the widest rollup's width of rows, so a day or a month of them
Shows: always, also in 0.8.0
Trigger: The new period ends within a bucket, after three rows of it. The rest of the bucket then expires, and the rollup takes over. In the control the
    period is set once the whole bucket is too old.
Cause: `FinalExpiry::taken_over_by` (crates/catalog/src/past/expiry.rs) never passes the start of the bucket that has `before`, though the rollup no longer
    follows that bucket. Restores and the feed hide the rows, but no scrub takes them out.
Siblings: with two rollups, the wider one decides.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, count, flush, need, site
from rigs import rig_of

admitted, TEXT = rig_of("admitted"), "mQ7-to-be-erased-zK9x"

with site("--grace", "0s", "--flush-interval", "1s") as plant:
    bucket, start = admitted.main_bucket(plant), int(time.time()) // 10 * 10 - 1000
    # The figures keep the first, last, least and greatest value.
    plant.save("plant", "\n".join(f'meter note="{note}" {(start + n) * SECOND}' for n, note in enumerate(["a", TEXT, "z"])))
    plant.must("rollup", "create", "--db", "plant", "ten", "--every", "10s")
    flush(plant)
    time.sleep(5)
    need(admitted.holders(bucket, TEXT), "a text that can be found")
    period = int(time.time()) - start - (15 if CONTROL else 5)
    need("this is final" in plant.must("database", "retain", "plant", f"{period}s", "--now"), "a final retention")
    need(count(plant, "plant", "meter") == 0, "the rows to be erased")
    time.sleep(7)
    # This closes the expired time at once. The coordinator would within minutes.
    plant.must("database", "retain", "plant", f"{period + 1}s")
    admitted.until(lambda: not admitted.holders(bucket, TEXT), 30)
    need(count(plant, "plant", "system.segments", "rollup IS NULL") == 0, "the rollup to have taken over")
    kept = admitted.holders(bucket, TEXT)
    conclude(bool(kept), f"after up to 30 flush intervals the erased text is in {kept}")
