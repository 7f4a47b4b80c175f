"""A customer who was erased with `--now` shows in a restore and in the feed, if the table was dropped earlier that day and agents have made it anew.

Kind: leak
Promise: E20 and PA11, "`--now`, on a delete ... also reaches the past and the feed. The rows are hidden there at once, and a restore to an earlier time
    succeeds without them" (docs/use/past.md). Its exceptions are backups and earlier copies
Takes: plain use
Shows: always
Trigger: `meter` is emptied with `DROP SERIES`, and its agents go on writing. `delete meter --tag customer=c17 --now` says that it is final. The control
    empties it with `DELETE`.
Cause: A final deletion is recorded for one table's ID (crates/catalog/src/draft/past.rs, `note_delete`), and the table that had the name before has another.
    The copy (crates/catalog/src/past/copy.rs, `copy_table`) and the feed (crates/cuts/src/erased.rs) go by that ID. The command does not mention the other.
Siblings: by reading, the same after `table drop`, `DROP MEASUREMENT` or the drop of the database, and for `field drop --now`. An undrop shows the rows too.
"""

from finding import CONTROL, conclude
from rig import count, follow, need, quiet_moment, site

with site() as plant:
    plant.save("plant", "meter,customer=c1 kwh=1 1")
    _, cursor = follow(plant, "plant")
    plant.save("plant", "meter,customer=c17 kwh=1 1")
    moment = quiet_moment()
    status, text, _ = plant.ask("POST", "/query", db="plant", q="DELETE FROM meter" if CONTROL else "DROP SERIES FROM meter")
    need(status == 200 and "error" not in text, f"the table to be emptied: {text}")
    plant.save("plant", "meter,customer=c1 kwh=2 2\nmeter,customer=c17 kwh=2 2")
    need("this is final" in plant.must("delete", "--db", "plant", "meter", "--tag", "customer=c17", "--now"), "a final delete")
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    restored = count(plant, "copy", "meter", "customer = 'c17'")
    fed = sum("time" in line and line["tags"] == {"customer": "c17"} for line in follow(plant, "plant", cursor)[0])
    conclude(restored + fed > 0, f"of the erased customer, a later restore has {restored} rows and the feed delivers {fed}")
