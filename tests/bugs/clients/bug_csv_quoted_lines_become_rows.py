"""A properly quoted CSV cell of several lines is refused if one of them starts with a date, and its lines are saved as rows.

Kind: loss
Promise: C11, C12
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: a quoted last cell holds a piece of a Python log, whose times have a comma, or a list of dated visits. The second file is
    what `windlass query --format csv` gives. In the control the lines of the text do not start with their dates.
Expected: the rows are saved as written.
Got: exit 1. The row is refused for a stray quote, and rows that the file does not have are saved, for the devices `Ola` and `Kari`.
Cause: src/client/write/table/csv.rs, `is_one_row` takes well-formed quotes for stray ones when the first line and a later one fit as
    rows. The first line always fits if the text is the last column.
"""

import csv
import io

from finding import CONTROL
from rig import at, load, misread, one_node, report, result

LEAD = "on " if CONTROL else ""
LOG = f"restart failed:\n{LEAD}2025-03-01 09:59:58,123 ERROR no route\n{LEAD}2025-03-01 09:59:59,456 ERROR gave up"
VISITS = f"Visits:\n{LEAD}2025-02-01, Ola, oil\n{LEAD}2025-02-11, Kari, filter"
FIRST, SECOND = "2025-03-01T10:00:00", "2025-03-01T11:00:00"

with one_node() as cluster:
    text = io.StringIO()
    csv.writer(text).writerows([["time", "note"], [FIRST, LOG], [SECOND, "ok"]])
    faults = {"log": misread(load(cluster, text.getvalue()), [at(FIRST, note=LOG), at(SECOND, note="ok")], 2)}

    assert cluster.write("source", f't,id=a note="{VISITS}" 1740823200000000000') == 204
    status, export = result(cluster, "source", "SELECT time, id, note FROM t", "csv")
    assert status == 200, export
    faults["own export"] = misread(load(cluster, export, "--tags", "id"), [at(FIRST, id="a", note=VISITS)], 1)
report(faults)
