"""`undelete` misstates the range that it took back, so repeating the delete in its words takes other rows.

Kind: wrong
Promise: "The answer lists what was taken back" (docs/use/past.md)
Takes: plain use
Shows: always
Trigger: Readings are a tenth of a second apart. Those from 0.5 s up to 1.5 s are deleted and brought back. The delete is then sent as the undelete's
    answer gives it. The control's bounds are whole seconds.
Expected: the same range, and the same rows gone.
Got: 0 s to 1 s, so five good readings go and five bad ones stay.
Cause: `describe` (crates/server/src/routes/configure/past.rs) uses `timestamp`, which gives whole seconds.
Siblings: a bound before 1970 is given as 1970.
"""

from finding import CONTROL, conclude
from rig import SECOND, order, rfc3339, rows, site

START, TABLE, ALL = 1_700_000_000, {"db": "plant", "table": "shaft"}, "SELECT n FROM shaft ORDER BY n"

with site() as plant:
    plant.save("plant", "\n".join(f"shaft n={n}i {START * SECOND + n * SECOND // 10}" for n in range(20)))
    first = START + (0 if CONTROL else 0.5)
    order(plant, "POST", "delete", TABLE | {"start": rfc3339(first), "stop": rfc3339(first + 1)})
    left = rows(plant, "plant", ALL)
    [said] = order(plant, "POST", "undelete", TABLE)["undeleted"]
    order(plant, "POST", "delete", TABLE | said)
    conclude(rows(plant, "plant", ALL) != left, f"a delete from {rfc3339(first)} was taken back as {said}")
