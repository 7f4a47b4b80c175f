"""Fields that `field drop --match --now` has erased show in a restore, in the feed and after an undrop, if their table was dropped earlier and made anew.

Kind: leak
Promise: "A final delete, or drop of a field, also reaches the dropped tables of that name that can still be brought back" (docs/use/past.md); E20
Takes: plain use
Shows: always
Trigger: `van` has `gps_lat` and `gps_home`, and is dropped. Its agents make it anew, but have sent only `gps_lat` so far.
    `field drop --match 'gps_*' --now` says that it is final. In the control they have sent both.
Expected: no value of a field that fits the pattern.
Got: `gps_lat` is gone everywhere, and `gps_home` nowhere.
Cause: `remove` (crates/server/src/routes/configure/columns.rs) matches the pattern only with the living table's fields, and `drop_from_namesakes`
    (crates/catalog/src/draft/past.rs) goes by those names.
Siblings: bug_final_retention_misses_table_before_its_drop.py. By the code, a field that was dropped from the namesake, and can be undropped, is spared too.
"""

from finding import CONTROL, conclude
from rig import follow, need, quiet_moment, rows, site

with site() as plant:
    plant.save("plant", "van,id=v1 kmh=0 0")
    _, cursor = follow(plant, "plant")
    plant.save("plant", 'van,id=v1 kmh=1,gps_lat=52.5,gps_home="Elm Street 7" 1')
    moment = quiet_moment()
    plant.must("table", "drop", "--db", "plant", "van")
    plant.save("plant", 'van,id=v1 kmh=2,gps_lat=52.6,gps_home="Elm Street 7" 2' if CONTROL else "van,id=v1 kmh=2,gps_lat=52.6 2")
    need("this is final" in plant.must("field", "drop", "--db", "plant", "van", "--match", "gps_*", "--now"), "a final drop")
    plant.must("restore", "--db", "plant", "--at", moment, "--as", "copy")
    shown = {"the feed": follow(plant, "plant", cursor)[0], "a restore": rows(plant, "copy", "SELECT * FROM van")}
    plant.must("table", "undrop", "--db", "plant", "van", "--as", "earlier")
    shown["an undrop"] = rows(plant, "plant", "SELECT * FROM earlier")
    leaks = [name for name, answer in shown.items() if "Elm Street" in str(answer)]
    conclude(bool(leaks), f"the erased address shows in {leaks}")
