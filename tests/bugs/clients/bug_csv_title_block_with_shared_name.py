"""A CSV report is not loaded, and its title block is saved as a reading, if that block of one row names a column of the table or is one of two.

Kind: other
Promise: C11
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: above the table `Date,Site,kWh,V` stands the block `Date,Site`, or `Date,Operator` and then `Date,Reviewer`, or `Date,Serial` with a
    number and no empty line. In the control the blocks say `Printed` for `Date`.
Expected: the table's rows are saved, and the blocks are passed over as lines above the header.
Got: exit 1. Every row of the table is refused, and the block's row is saved.
Cause: src/client/write/table/layout.rs, `is_title_of` wants a block that shares no name with the table and stands apart or has no number. It also
    counts a second block's row as the first block's.
"""

from finding import CONTROL
from rig import at, load, misread, one_node, report

WORD = "Printed" if CONTROL else "Date"
TIMES = [f"2025-03-01T10:0{minute}:00" for minute in range(8)]
TABLE = "Date,Site,kWh,V\n" + "".join(f"{time},North,7.5,230\n" for time in TIMES)
BLOCKS = {
    "shared name": f"{WORD},Site\n2025-03-09,North\n\n",
    "two blocks": f"{WORD},Operator\n2025-03-09,Ola\n\n{WORD},Reviewer\n2025-03-10,Kari\n\n",
    "number": f"{WORD},Serial\n2025-03-09,12345\n",
}

with one_node() as cluster:
    meant = [at(time, Site="North", kWh=7.5, V=230) for time in TIMES]
    faults = {name: misread(load(cluster, block + TABLE, "--time", "Date"), meant, len(meant)) for name, block in BLOCKS.items()}
report(faults)
