"""A row of units under a CSV file's header, or one event without a time, is taken for a second header, and all later rows are refused.

Kind: other
Promise: C12
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: under `time,rpm,gen_rpm,kw` the units `,rpm,rpm,kW`; under `Date,Time,kw` the units `Date,Time,kW/h`; in a table of text with a
    column `alarm`, one row of the kind `alarm` that lacks its time. The control leaves those lines out.
Expected: that line is bad, and the others are saved.
Got: exit 1 and no row after it is saved: "line 2 is a header with other columns". No flag loads them.
Cause: src/client/write/table/layout.rs, `is_replaced_by` takes one cell that equals a column's name for a header.
"""

from finding import CONTROL
from rig import at, load, misread, one_node, report

TIMES = [f"2025-03-01T10:0{minute}:00" for minute in range(6)]
# The header, the odd line, a row, its values, and the flags.
FILES = {
    "units": ("time,rpm,gen_rpm,kw", ",rpm,rpm,kW", "{},12,1500,7.5", {"rpm": 12, "gen_rpm": 1500, "kw": 7.5}, []),
    "units of time": ("Date,Time,kw", "Date,Time,kW/h", "{},7.5", {"kw": 7.5}, ["--time", "Date,Time"]),
    "event": ("time,kind,alarm", ",alarm,overheat", "{},info,off", {"kind": "info", "alarm": "off"}, []),
}
faults = {}
with one_node() as cluster:
    for name, (header, odd, row, values, flags) in FILES.items():
        rows = [row.format(time.replace("T", ",") if flags else time) for time in TIMES]
        done = load(cluster, "\n".join([header, *([] if CONTROL else [odd]), *rows, ""]), *flags)
        faults[name] = misread(done, [at(time, **values) for time in TIMES], len(TIMES))
report(faults)
