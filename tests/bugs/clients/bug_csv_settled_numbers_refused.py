"""One mistyped cell refuses a whole CSV file of numbers such as `50.012`, and so do some files whose own cells settle the decimal mark.

Kind: other
Promise: C11, C12
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: a file with commas has 100 readings such as `50.012`, a column of `7.5`, and one cell `"3,7"`. A German spreadsheet's text with
    tabs has `1.250` below `980,5` and `1.234,5` in one column. A counter goes from `"1,250"` to `"1,250,000"` in its last row.
    The control passes --decimal, and leaves out the mistyped row.
Expected: the rows are saved with no flag, but for the mistyped one.
Got: exit 1 and nothing saved: "may have thousands or a fraction, and other rows do not settle it".
Cause: src/client/write/table/notation.rs, `mark`. One cell against the mark outweighs the delimiter and every other column, and a cell that
    has both marks, or two groups of thousands, counts for no more than `3,7` does.
"""

from datetime import datetime, timedelta

from finding import CONTROL
from rig import at, load, misread, one_node, report

# The delimiter, the mark, and each row's cell with what it means.
FILES = {
    "one bad cell": (",", "point", [("50.012", 50.012)] * 100 + ([] if CONTROL else [('"3,7"', None)])),
    "tabs": ("\t", "comma", [("980,5", 980.5), ("1.234,5", 1234.5)] + [("1.250", 1250)] * 8),
    "counter": (",", "point", [('"1,250"', 1250)] * 8 + [('"1,250,000"', 1250000)]),
}
faults = {}
with one_node() as cluster:
    for name, (delimiter, mark, cells) in FILES.items():
        other = 7.5 if name == "one bad cell" else 7
        rows = [(datetime(2025, 3, 1) + timedelta(minutes=step), *cell) for step, cell in enumerate(cells)]
        lines = [["time", "a", "b"]] + [[str(time), cell, str(other)] for time, cell, _ in rows]
        done = load(cluster, "".join(delimiter.join(line) + "\n" for line in lines), *(["--decimal", mark] if CONTROL else []))
        meant = [at(time, a=value, b=other) for time, _, value in rows if value]
        faults[name] = misread(done, meant, len(meant))
report(faults)
