"""Text inside a refused line's string is still saved as points if the string's last line looks like tags, starts with `#` or ends in `=`.

Kind: wrong
Promise: W2, W15
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: a string holds the line `exit code=1` and ends in `host=a,port=1`, a comment or padded Base64. A later field has an unescaped blank in
    its name. In the control that field is `z=NaN`.
Expected: 400 lists line 1, and nothing is saved.
Got: 400 gives line 1 an unclosed string, and a table `exit` is made with a point that nobody wrote.
Cause: crates/line/src/text.rs, `may_precede_quote` asks only whether a later line could have the quote there, and not whether that line would
    then be well formed. Only the comment would be.
"""

from finding import CONTROL
from rig import one_node, post, report, rows_of

LAST_LINES = {"like tags": "host=a,port=1", "comment": "# end of log", "Base64": "key dGVzdA=="}
FIELD = "z=NaN" if CONTROL else "wind speed=1"
faults = {}
with one_node() as cluster:
    for number, (name, last) in enumerate(LAST_LINES.items()):
        body = f't msg="job failed\nexit code=1\n{last}",{FIELD} 1740823200\n'
        answer, invented = post(cluster, f"d{number}", body), rows_of(cluster, f"d{number}", "exit")
        faults[name] = "" if answer == (400, [1]) and not invented else f"{answer}, {len(invented)} invented"
report(faults)
