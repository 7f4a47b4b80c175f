"""A point with a tab in a tag's value or in a name is refused, though InfluxDB 1.6 saves it and its clients send it so.

Kind: other
Promise: W15, W16, C1, C14
Takes: plain use
Shows: always
Trigger: sends a tab in a tag's value, a tag's name and a field's name, unescaped as `influxdb` 5.3 does. The control has a dash there.
Expected: 204 and the rows. docs/use/writing.md has names "hold any Unicode" and spaces alone separate the parts, and refuses no tab.
Got: 400, "expected a field", which does not name the tab. Release 0.5.0 does the same.
Cause: crates/line/src/text.rs:193 ends a name at a tab.
Siblings: clients/tab_in_tag_breaks_exports, where a backslash stands before the tab.
"""

from finding import CONTROL
from rig import one_node, post, report, rows_of

NAME = "a-b" if CONTROL else "a\tb"
CASES = {
    "value": (f"t,id={NAME} v=1 0", {"id": NAME, "v": 1}),
    "tag": (f"t,{NAME}=x v=1 0", {NAME: "x", "v": 1}),
    "field": (f"t {NAME}=1 0", {NAME: 1}),
}
faults = {}
with one_node() as cluster:
    for db, (line, row) in CASES.items():
        status, _ = post(cluster, db, line)
        faults[db] = "" if rows_of(cluster, db) == [row | {"time": "1970-01-01T00:00:00"}] else f"{status}, and not saved"
report(faults)
