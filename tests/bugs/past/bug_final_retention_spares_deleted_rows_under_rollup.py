"""Raw rows stay in the store after `retain --now`, if they are under a rollup and an ordinary delete had removed them first.

Kind: leak
Promise: After `--now` on a shorter retention, "the coordinator then rewrites what the past holds of that database". "Under a rollup those raw rows are
    rewritten once it has taken over from them" (docs/use/past.md). These had been rolled up before the delete
Takes: plain use
Shows: always, also in 0.8.0
Trigger: Old rows are rolled up and deleted. Once that is carried out, the database gets a day with `--now`. The control has no delete.
Cause: `FinalExpiry::frees_before` (crates/catalog/src/past/expiry.rs) waits for the rollup's seal, which does not seem to come while the present has no
    expired row.
Siblings: none known.
"""

import time

from finding import CONTROL, conclude
from rig import DAY, SECOND, flush, need, site
from rigs import rig_of

admitted, TEXT = rig_of("admitted"), "mQ7-to-be-erased-zK9x"

with site("--grace", "0s", "--flush-interval", "2s") as plant:
    bucket, hour = admitted.main_bucket(plant), (time.time_ns() // DAY - 10) * DAY
    # The figures keep the first, last, least and greatest value.
    plant.save("plant", "\n".join(f'meter,id=m1 note="{note}" {hour + n * SECOND}' for n, note in enumerate(["a", TEXT, "z"])))
    plant.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h")
    flush(plant)
    time.sleep(8)
    need(admitted.holders(bucket, TEXT), "a text that can be found")
    if not CONTROL:
        plant.must("delete", "--db", "plant", "meter", "--tag", "id=m1")
        admitted.await_retirement(plant)
    need("this is final" in plant.must("database", "retain", "plant", "1d", "--now"), "a final retention")
    admitted.until(lambda: not admitted.holders(bucket, TEXT), 40)
    kept = admitted.holders(bucket, TEXT)
    conclude(bool(kept), f"after up to 20 flush intervals the erased text is in {kept}")
