"""An asset file's `WT1,2,3,` under `id,mw,note` saves 2 MW and the note 3, and `P1,Smith, John,` moves John to the next column. 0.8.0 refuses both.

Kind: wrong
Promise: "A bad row … refuses the whole file before any of it is sent" (docs/use/assets.md)
Takes: plain use
Trigger: each row has one delimiter too many, as a decimal comma, and its last column is empty. The header ends without a delimiter. The control has quotes.
Cause: src/client/write/table/register.rs takes the least width of the first rows for proof that a delimiter ends each, even in a file of one row.
Siblings: any number of surplus cells passes, if as many of the last are empty.
"""

from finding import CONTROL
from rig import one_node, report, rows, write

QUOTE = '"' * CONTROL
FILES = {
    "turbines": f"id,mw,note\nWT1,{QUOTE}2,3{QUOTE},\nWT2,{QUOTE}4,2{QUOTE},\n",
    "pumps": f"id,owner,note\nP1,{QUOTE}Smith, John{QUOTE},\n",
}
faults = {}
with one_node() as cluster:
    for table, text in FILES.items():
        write(cluster, text, "--table", table, "--key", "id")
        shifted = [row for row in rows(cluster, f"SELECT * FROM {table}") if row.get("note")]
        faults[table] = repr(shifted) if shifted else ""
report(faults)
