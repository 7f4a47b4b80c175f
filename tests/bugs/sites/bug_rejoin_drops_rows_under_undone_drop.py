"""`rejoin` neither merges nor reports stranded rows that the new primary has deleted or dropped, and then brought back.

Kind: loss
Promise: "`rejoin` hands over the rows that only it has"; rows that are not placed are kept in `-unplaced.lp` (docs/operate/standby.md)
Takes: a promotion, and a mistake that is undone
Shows: always
Trigger: After its promotion the primary runs delete and undelete, table drop and undrop, field drop and undrop. The control does none.
Cause: `overtake` in stranded/merge.rs acts on the erasing events, and passes over undelete, undrop_table and undrop_field.
"""

from finding import CONTROL, conclude
from rig import link_cut, pair

TABLES = ["deleted", "dropped", "field"]

with pair() as (east, west):
    east.save("plant", "\n".join(f"{table},s=a v=1i,w=1i 1" for table in TABLES))
    west.catch_up()
    with link_cut(east, west):
        west.must("standby", "promote")
        east.save("plant", "\n".join(f"{table},s=a v=2i,w=2i 2" for table in TABLES))
        if not CONTROL:
            west.must("delete", "--db", "plant", "deleted", "--tag", "s=a")
            west.must("undelete", "--db", "plant", "deleted")
            for verb in ("drop", "undrop"):
                west.must("table", verb, "--db", "plant", "dropped")
                west.must("field", verb, "--db", "plant", "field", "v")
    east.await_role("superseded")
    print(east.must("standby", "rejoin", "--of", west.url))
    found = {table: [row.get("v") for row in west.sql("plant", f"SELECT v FROM {table} ORDER BY time")] for table in TABLES}
    unplaced = "".join(path.read_text() for path in east.folder.glob("*-unplaced.lp"))
    conclude(any(rows != [1, 2] and f"\n{table}," not in unplaced for table, rows in found.items()), f"the primary has {found}; unplaced: {unplaced!r}")
