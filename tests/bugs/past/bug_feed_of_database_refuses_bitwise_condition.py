"""A feed of a whole database refuses a condition that masks one field with another, which a query takes.

Kind: other
Promise: "`where` takes what a query's `WHERE` does", and "Without `table`, a column that a table lacks is NULL" (docs/use/feed.md)
Takes: plain use
Shows: always
Trigger: The condition is `(status & mask) <> 0`, and the only table has both. The control names that table.
Expected: the row whose masked bit is set.
Got: 400, "Cannot infer common type for bitwise operation Null & Null".
Cause: `vet` (crates/sql/src/condition.rs) plans the condition with no type for any column, and the mending of such NULLs has no case for bitwise operators.
Siblings: bug_feed_stops_at_table_that_lacks_a_column.py. `a << b`, `time + a * interval '1 second'` and `floor(nullif(a, b))` are refused too.
"""

from finding import CONTROL, conclude
from rig import count, follow, need, site

CONDITION = "(status & mask) <> 0"
LACKING = [CONDITION, "(a << b) > 0", "time + a * interval '1 second' > now()", "floor(nullif(a, b)) > 0", "NOT (a | b) = 1 AND up"]

with site() as plant:
    plant.save("plant", "turbine status=0i,mask=4i 0")
    _, cursor = follow(plant, "plant")
    plant.save("plant", "turbine status=1i,mask=4i 1\nturbine status=6i,mask=4i 2")
    need(count(plant, "plant", "turbine", CONDITION) == 1, "a query to take the condition")
    status, lines, end = plant.feed("plant", cursor, where=CONDITION, table="turbine" if CONTROL else "")
    wrong = [(CONDITION, status, lines or end)] if [it["fields"]["status"] for it in lines] != [6] else []
    _, cursor = follow(plant, "plant")
    plant.save("plant", "pump flow=1 1\npump flow=9 2")
    for lacking in [] if CONTROL else LACKING:
        status, lines, end = plant.feed("plant", cursor, where=f"{lacking} OR note LIKE 'a%' OR flow > 5")
        wrong += [(lacking, status, lines or end)] if [it["fields"] for it in lines if "time" in it] != [{"flow": 9}] else []
    conclude(bool(wrong), f"the feed was wrong for {wrong}")
