"""A field that is dropped, and then dropped again with `--now`, stays in the past of the table's dropped namesake.

Kind: leak
Promise: "A final delete, or drop of a field, also reaches the dropped tables and databases of that name that can still be brought back" (docs/use/past.md)
Takes: plain use
Shows: always, also in 0.8.0
Trigger: `meter` is dropped, and agents make it anew. The operator drops `email`, sees that this can be undone, and repeats it with `--now`, which says
    that it is final. A restore names a time before the table's drop. The control has `--now` the first time.
Cause: With no live field of that name, `remove` (crates/server/src/routes/configure/columns.rs) falls back to `purge`, whose `Change::Purge` does not
    call `drop_from_namesakes` (crates/catalog/src/draft/namesakes.rs). A third try gets 404.
Siblings: `--match`, if no live field fits; a dropped database in place of the table.
"""

from finding import CONTROL, conclude
from rig import need, quiet_moment, rows, site

with site() as plant:
    plant.save("plant", 'meter kwh=1,email="ann@example.com" 1')
    moment = quiet_moment()
    plant.must("table", "drop", "--db", "plant", "meter")
    plant.save("plant", 'meter kwh=2,email="ann@example.com" 2')
    if not CONTROL:
        plant.must("field", "drop", "--db", "plant", "meter", "email")
    need("this is final" in plant.must("field", "drop", "--db", "plant", "meter", "email", "--now"), "a final drop")
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    restored = rows(plant, "copy", "SELECT * FROM meter")
    conclude(any("email" in it for it in restored), f"a later restore has {restored}")
