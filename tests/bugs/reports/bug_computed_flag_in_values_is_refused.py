"""`INSERT … VALUES` refuses cells that 0.8.0 saved exactly: a computed 1 for a boolean, and a NULL of another type.

Kind: other
Promise: "Values are cast to the types that the table has, if nothing is cut off" (docs/use/sql.md)
Takes: plain use
Trigger: the cell is no plain literal, as where a client writes a cast round each value. The control has the same values as literals.
Cause: such cells no longer pass through text, and `convert` (crates/assets/src/convert.rs) goes by their types alone.
Siblings: text of Arrow's types `Utf8View` and `LargeUtf8` for a number, a list for a text, and `SET n = .0` for an integer.
"""

from finding import CONTROL
from rig import START, one_node, report, save, send, sql

CELLS = [("running", "1::int", "1"), ("running", "CASE WHEN 5 > 0 THEN 1 ELSE 0 END", "1"), ("built", "NULL::int", "NULL")]

faults = {}
with one_node() as cluster:
    save(cluster, f"t v=1 {START}")
    sql(cluster, "CREATE TABLE pumps (id BIGINT PRIMARY KEY, running BOOLEAN, built DATE)")
    for key, (column, computed, literal) in enumerate(CELLS):
        status, body = send(cluster, f"INSERT INTO pumps (id, {column}) VALUES ({key}, {literal if CONTROL else computed})")
        faults[computed] = "" if status == 200 else body
report(faults)
