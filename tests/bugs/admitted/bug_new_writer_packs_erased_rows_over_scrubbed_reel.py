"""After a lost slot, a new writer puts rows that were erased with `--now` back in a reel that had been scrubbed. They stay there after a repair.

Kind: leak
Promise: "A final erasure also reaches the past and the feed" (docs/start/guarantees.md); PA11
Takes: a crash, one lost object and a restart
Shows: 3 runs of 3. 0.8.0 holds
Trigger: As in lost_flushed_slot_keeps_erased_rows_of_others. Once the reel has been scrubbed, the node is restarted and the slot repaired. In the control
    nothing is lost.
Cause: The floor stands at the lost slot, so `Packer::begin` in crates/stream/src/writer/trim/pack.rs takes all later slots for unpacked. It writes their reel
    again under the same key, with the erased rows. crates/shard/src/past/scrub.rs:66 has seen that key already, and passes over it.
Siblings: by the code, it takes a stream with no freed run after the lost slot. No answer shows the rows.
"""

import time

from finding import CONTROL, conclude
from network import save
from rig import START, await_retirement, command, count, flush, holders, main_bucket, must, need, put_rows, sites, until

TEXT = "a-name-to-be-erased"

with sites.site("--memory", "512MiB", "--grace", "0s", nodes=1) as plant:
    bucket = main_bucket(plant)
    put_rows(plant, "plant", 0, 10)
    earlier = set(bucket.slots())
    put_rows(plant, "plant", 10, 10)
    slot = max(set(bucket.slots()) - earlier)
    save(plant, plant.nodes[0], "people", f't name="{TEXT}" {START}')
    flush(plant)
    plant.kill(*plant.nodes)
    need(slot in bucket.slots() and holders(bucket, TEXT), "slots that are not trimmed yet")
    if not CONTROL:
        bucket.delete(slot)
    # Every chore then comes round many times within the script.
    plant.nodes[0].entry["argv"] += ["--flush-interval", "1s"]
    plant.revive()
    plant.await_ready()
    need(until(lambda: not earlier & set(bucket.slots()), 40), "the floor to rise")
    must(plant, "delete", "--db", "people", "t", "--stop", "2025-01-01T00:00:00Z", "--now")
    await_retirement(plant)
    need((count(plant, "plant"), count(plant, "people")) == (20, 0), "an erasure, and no loss")
    need(until(lambda: all(key.startswith("wal/") for key in holders(bucket, TEXT)), 30), "a scrub")
    plant.nodes[0].restart()
    time.sleep(8)
    repaired = command(plant, "repair").returncode
    until(lambda: not holders(bucket, TEXT), 25)
    kept = holders(bucket, TEXT)
conclude(bool(kept), f"the repair exits with {repaired}, and the erased row is then in {kept}")
