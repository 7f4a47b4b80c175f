"""Beside a lost slot whose rows are all flushed, rows that are erased from another database with `--now` stay in the bucket and go into new backups.

Kind: leak
Promise: "A final erasure also reaches the past and the feed" (docs/start/guarantees.md); PA11
Takes: a crash and one lost object
Shows: 3 runs of 3. 0.8.0 holds
Trigger: Two databases are written to and flushed. The node is killed before it has trimmed the slots, and the store loses one of the first database. The
    second one's row, which is in the next slot, is then deleted with `--now`. In the control nothing is lost.
Cause: crates/stream/src/writer/trim.rs:66 counts the lost slot as stuck, so `runs_to_free` also keeps the three slots that repeat its index, with all their
    rows. No scrub reaches a slot. They stay for the undo window, which each new writer begins again (`note_lost`).
Siblings: final drops of fields, tables and databases, and `retain --now`.
"""

from finding import CONTROL, conclude
from network import save
from rig import START, await_retirement, command, count, flush, folder, holders, main_bucket, must, need, put_rows, sites, until

TEXT = "a-name-to-be-erased"

with sites.site("--memory", "512MiB", "--grace", "0s", nodes=1) as plant, folder() as place:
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
    until(lambda: not holders(bucket, TEXT), 30)
    kept = holders(bucket, TEXT)
    command(plant, "backup", place)
    copies = sum(TEXT.encode() in path.read_bytes() for path in place.rglob("*") if path.is_file())
conclude(bool(kept or copies), f"the erased row is in {kept}, and in {copies} files of a new backup")
