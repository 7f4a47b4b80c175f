"""`write --key` saves a spreadsheet's row of totals as an asset, which doubles every sum.

Kind: wrong
Promise: a file of assets is checked whole before it is sent (docs/use/assets.md)
Takes: plain use
Trigger: the last row is `Total,11`. In the control that is an owner's name, and its number is no sum.
Cause: No time tells such a row from the others.
"""

from finding import CONTROL
from rig import one_node, report, rows, save, write

with one_node() as cluster:
    save(cluster, "t v=1 1")
    write(cluster, f"id,kw\nWT1,5\nWT2,6\nTotal,{2 if CONTROL else 11}\n", "--table", "asset", "--key", "id")
    total = rows(cluster, "SELECT sum(kw) AS kw FROM asset")
report({"sum": "" if total in ([], [{"kw": 13 if CONTROL else 11}]) else repr(total)})
