"""A CSV report with a small block such as `Date,Operator` above its table is no longer loaded, and the block is saved as a reading.

Kind: other
Promise: C11
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: `Date,Operator` and `2025-03-09,Ola`, an empty line, and then the wider table `Date,kWh,V`; also padded as a spreadsheet saves it.
    In the control the block says `Printed` for `Date`.
Expected: the table's rows are saved, and the block is passed over as lines above the header.
Got: exit 1. Every row of the table is refused, and a row with `Operator` is saved, which gives the table that column.
Cause: src/client/write/table/layout.rs, `find` prefers the candidate with the earliest row, even if it has one row and another has all the rest.
"""

from finding import CONTROL
from rig import at, load, misread, one_node, report

WORD = "Printed" if CONTROL else "Date"
TIMES = [f"2025-03-01T10:0{minute}:00" for minute in range(8)]
TABLE = "Date,kWh,V\n" + "".join(f"{time},7.5,230\n" for time in TIMES)
BLOCKS = {"plain": f"{WORD},Operator\n2025-03-09,Ola\n\n", "padded": f"{WORD},Operator,\n2025-03-09,Ola,\n,,\n"}

with one_node() as cluster:
    meant = [at(time, kWh=7.5, V=230) for time in TIMES]
    faults = {name: misread(load(cluster, block + TABLE, "--time", "Date"), meant, len(meant)) for name, block in BLOCKS.items()}
report(faults)
