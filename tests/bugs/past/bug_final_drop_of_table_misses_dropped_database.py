"""A table that is dropped with `--now` until none is left shows in a later restore, if its database was dropped earlier that day and made anew.

Kind: leak
Promise: "`--now`, on a delete, a drop or a shorter retention, also reaches the past" (docs/use/past.md), and "`drop --now` also destroys what was dropped
    under that name earlier, if nothing has the name now" (docs/use/managing-data.md)
Takes: plain use
Shows: always, also in 0.8.0
Trigger: `plant` is dropped, and its agents go on writing. `table drop --db plant customers --now` is run twice, and a restore names a time before the first
    drop. The control drops the table in place of the database.
Cause: `purge` (crates/server/src/routes/configure/undo.rs) finds dropped tables only in the live database. Final deletes and drops of fields go by
    `namesakes` (crates/catalog/src/draft/namesakes.rs), which also has those of dropped databases.
Siblings: bug_final_delete_misses_database_before_its_drop.py. A final delete also cannot reach a namesake by a tag that the live table lacks.
"""

from finding import CONTROL, conclude
from rig import need, quiet_moment, site

with site() as plant:
    plant.save("plant", 'meter kwh=1 1\ncustomers email="ann@example.com" 1')
    moment = quiet_moment()
    plant.must(*(["table", "drop", "--db", "plant", "customers"] if CONTROL else ["database", "drop", "plant"]))
    plant.save("plant", 'meter kwh=2 2\ncustomers email="ann@example.com" 2')
    drop = ["table", "drop", "--db", "plant", "customers", "--now"]
    need("this is final" in plant.must(*drop), "a final drop")
    plant.command(*drop)
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    restored = plant.sql("copy", "SELECT * FROM customers")
    conclude(isinstance(restored, list) and restored != [], f"a later restore answers {restored}")
