"""An asset whose first cell is like `# 1 feed pump` is taken for a comment, and the load succeeds without it.

Kind: loss
Promise: AV13: a file for a table without time is loaded whole or not at all. A file that 0.8.0 exported and loaded must still load.
Takes: plain use
Trigger: the first column, which need not be the key, begins with `#` and a blank. Spreadsheets, Python's `csv` and 0.8.0's own export leave
    such a cell bare. The control has `No. 1`. 0.8.0 loads every row. The only sign is a count of "comments" on standard error.
Cause: `Register::is_comment` (src/client/write/table/register.rs) does not ask whether the line is a whole row, with numbers where the others have them.
Siblings: a file of corrections leaves such an asset as it was.
"""

from finding import CONTROL
from rig import one_node, report, rows, write

MARK = "No." if CONTROL else "#"
TEXT = f"name,id,kw\n{MARK} 1 feed pump,P1,55.0\n{MARK} 2 feed pump,P2,75.0\nMain pump,P3,90.0\n"

with one_node() as cluster:
    done = write(cluster, TEXT, "--table", "pumps", "--key", "id")
    saved = [row["id"] for row in rows(cluster, "SELECT id FROM pumps ORDER BY id")]
report({"pumps": "" if saved == ([] if done.returncode else ["P1", "P2", "P3"]) else f"exit {done.returncode} with only {saved}"})
