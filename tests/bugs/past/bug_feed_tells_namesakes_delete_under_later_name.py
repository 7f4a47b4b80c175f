"""The feed tells of a delete from a table that never had one, so a consumer erases rows which the database still has.

Kind: wrong
Promise: "Tables and fields have the names that they had", and "To copy a table and then keep up, ... apply the feed" (docs/use/feed.md)
Takes: plain use, and a consumer that is behind
Shows: always; not in 0.8.0
Trigger: `meter` is dropped and made anew, and a customer is erased from it with `--now`. The operator then moves `archive` to `older`, by a drop and an
    undrop, and brings the dropped `meter` back as `archive`. In the control the consumer has read the delete before that.
Expected: one `delete`, of `meter`.
Got: also one of `archive`, at a point where that name means the other table.
Cause: A final delete is repeated in dropped namesakes, and `pass_entry` (crates/feed/src/step.rs) tells of each. `TableSchema::before` does not take
    a table's undrop back, so the event has the name that the table got later.
Siblings: `drop_fields`. Without an undrop, the event comes once for each namesake whose tags have another order, and `drop_fields` once for each.
"""

from finding import CONTROL, conclude
from rig import count, follow, need, site

with site() as plant:
    plant.save("plant", "meter,customer=c17 kwh=1 1\narchive,customer=c17 kwh=1 1")
    plant.must("table", "drop", "--db", "plant", "meter")
    plant.save("plant", "meter,customer=c17 kwh=2 2")
    lines, cursor = follow(plant, "plant")
    plant.must("delete", "--db", "plant", "meter", "--tag", "customer=c17", "--now")
    if CONTROL:
        lines, cursor = follow(plant, "plant", cursor)
    plant.must("table", "drop", "--db", "plant", "archive")
    plant.must("table", "undrop", "--db", "plant", "archive", "--as", "older")
    plant.must("table", "undrop", "--db", "plant", "meter", "--as", "archive")
    need(count(plant, "plant", "older") == 1, "the other table to keep its row")
    events = [(it["event"], it["table"]) for it in lines + follow(plant, "plant", cursor)[0]]
    conclude(("delete", "archive") in events, f"nothing was deleted from the table that was then archive, and the events are {events}")
