"""Every row of a CSV file is refused if a unit under its header is also a column's name, as `pH` is, or if the units are not on the very next line.

Kind: other
Promise: C11, C12
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: `time,flow,pH` has `time,m3/h,pH` under it, or `time,V,U` has `UTC,m3,V`. Or a third line names the statistics, or an empty line
    comes before the units. The control has no such lines.
Expected: as docs/use/loading-files.md says, "a row of units right under the header is bad by itself", and the rows are saved.
Got: exit 1 and no rows: "line 2 is a header with other columns". No flag helps.
Cause: src/client/write/table/layout.rs, `is_replaced_by` takes a line for units only if it is the next line and none of its cells is a name.
    A later header can as well be told by the rows that the first one has had.
"""

from finding import CONTROL
from rig import at, load, misread, one_node, report

TIMES = [f"2025-03-01T10:0{minute}:00" for minute in range(8)]
HEADS = {
    "unit is its name": ("flow", "pH", "time,m3/h,pH\n"),
    "unit is another's name": ("V", "U", "UTC,m3,V\n"),
    "statistics": ("power", "voltage", "time,kW,V\ntime,avg,max\n"),
    "empty line": ("power", "voltage", "\ntime,kW,V\n"),
}

faults = {}
with one_node() as cluster:
    for name, (first, second, units) in HEADS.items():
        text = f"time,{first},{second}\n{'' if CONTROL else units}" + "".join(f"{time},7.5,6\n" for time in TIMES)
        meant = [at(time, **{first: 7.5, second: 6}) for time in TIMES]
        faults[name] = misread(load(cluster, text), meant, len(meant))
report(faults)
