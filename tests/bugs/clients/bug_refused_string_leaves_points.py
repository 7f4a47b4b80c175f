"""When a line with a good string of several lines is refused for a later field, text inside the string is saved as points.

Kind: wrong
Promise: W2, W15
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: the string holds the line `exit code=1`, and a later field has an unescaped blank in its name, an unquoted text or a comma too
    many. In the control that field is `z=NaN`.
Expected: 400 lists line 1, and nothing is saved.
Got: 400 lists lines 1 and 3, the first for an unclosed string, and a table `exit` is made with a point that nobody wrote.
Cause: crates/line/src/text.rs, `is_stray` takes the closing quote for a later line's unless the rest has the shape of fields. Here the quote
    follows neither `=` nor a table's name and tags, so it could be of no later line.
"""

from finding import CONTROL
from rig import one_node, post, report, rows_of

FIELDS = {"blank in a name": "wind speed=1", "unquoted text": "state=not running,z=1", "last comma": "z=1,"}
faults = {}
with one_node() as cluster:
    for number, (name, field) in enumerate(FIELDS.items()):
        body = f't msg="job failed\nexit code=1\nsee the log",{"z=NaN" if CONTROL else field} 1740823200\n'
        answer, invented = post(cluster, f"d{number}", body), rows_of(cluster, f"d{number}", "exit")
        faults[name] = "" if answer == (400, [1]) and not invented else f"{answer}, {len(invented)} invented"
report(faults)
