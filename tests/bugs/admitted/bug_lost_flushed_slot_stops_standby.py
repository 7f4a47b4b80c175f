"""A lost slot whose rows are all flushed keeps a standby from following for the whole undo window. A promotion then lacks all that was written since.

Kind: outage
Promise: docs/operate/standby.md, that a standby which was away catches up by itself; docs/operate/damage.md, that only the feed and the past still need such a slot
Takes: a crash and one lost object
Shows: 3 runs of 3. 0.8.0 holds
Trigger: The standby is down. Rows are flushed, the primary's node is killed before it has trimmed their slots, and the store loses one. Both start again,
    and another database is written to. In the control nothing is lost.
Cause: crates/stream/src/writer/trim.rs:66 now keeps the place of a slot that it cannot pack, and a standby takes no cut until it has every slot that is
    not trimmed.
Siblings: a new standby never becomes ready.
"""

from finding import CONTROL, conclude
from rig import count, flush, main_bucket, need, put_rows, sites, until

with sites.pair("--memory", "512MiB", "--grace", "0s", nodes=1) as (east, west):
    bucket = main_bucket(east)
    put_rows(east, "other", 0, 1)
    west.catch_up()
    west.kill(*west.nodes)
    put_rows(east, "plant", 0, 10)
    earlier = set(bucket.slots())
    put_rows(east, "plant", 10, 10)
    slot = max(set(bucket.slots()) - earlier)
    put_rows(east, "plant", 20, 10)
    flush(east)
    east.kill(*east.nodes)
    need(slot in bucket.slots(), "a slot that is not trimmed yet")
    if not CONTROL:
        bucket.delete(slot)
    east.revive()
    east.await_ready()
    need(until(lambda: not earlier & set(bucket.slots()), 40), "the floor to rise")
    put_rows(east, "other", 1, 99)
    flush(east)
    need((count(east, "plant"), count(east, "other")) == (30, 100), "all rows")
    west.revive()
    until(lambda: count(west, "other", seconds=2) == 100, 30)
    rows, problem = count(west, "other"), west.standing().get("problem")
conclude(rows != 100, f"the standby has {rows} of another database's 100 rows, and its problem is: {problem}")
