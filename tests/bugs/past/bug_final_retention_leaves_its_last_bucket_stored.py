"""The raw rows that `retain --now` erases from a rollup's last bucket stay stored. If the period is then lengthened, that is for good.

Kind: leak
Promise: "`--now`, on a delete, a drop or a shorter retention, also reaches the past and the feed" (docs/use/past.md)
Takes: plain use. It is up to the widest rollup's width of rows
Shows: always
Trigger: The new period ends within a bucket, after three rows of it, and is lifted at once. In the control it ends after the whole bucket.
Cause: The rest of that bucket takes lines, and a bucket is always computed whole. So `Database::stored_from` (crates/catalog/src/rollup.rs) kept all its rows.
"""

import time

from finding import CONTROL, conclude
from rig import SECOND, count, flush, need, site
from rigs import rig_of

admitted, TEXT = rig_of("admitted"), "mQ7-to-be-erased-zK9x"

with site("--grace", "0s", "--flush-interval", "1s") as plant:
    bucket, start = admitted.main_bucket(plant), int(time.time()) // 100 * 100 - 1000
    # The figures keep the first, last, least and greatest value.
    plant.save("plant", "\n".join(f'meter note="{note}" {(start + n) * SECOND}' for n, note in enumerate(["a", TEXT, "z"])))
    plant.must("rollup", "create", "--db", "plant", "hundred", "--every", "100s")
    flush(plant)
    time.sleep(5)
    need(admitted.holders(bucket, TEXT), "a text that can be found")
    period = int(time.time()) - start - (110 if CONTROL else 10)
    need("this is final" in plant.must("database", "retain", "plant", f"{period}s", "--now"), "a final retention")
    plant.must("database", "retain", "plant", "forever")
    need(count(plant, "plant", "meter") == 0, "the rows to be erased")
    admitted.until(lambda: not admitted.holders(bucket, TEXT), 30)
    kept = admitted.holders(bucket, TEXT)
    conclude(bool(kept), f"after up to 30 flush intervals the erased text is in {kept}")
