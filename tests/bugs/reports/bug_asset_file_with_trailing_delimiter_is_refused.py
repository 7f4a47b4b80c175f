"""`write --key` refuses a file whose lines end with a delimiter.

Kind: outage
Promise: files of assets are read as other files are (docs/use/assets.md)
Takes: plain use
Trigger: the header, the rows or both end with a comma. In the control none does.
Cause: Each row had to have a cell for each cell of the header.
"""

from finding import CONTROL
from rig import one_node, report, rows, save, write

faults = {}
with one_node() as cluster:
    save(cluster, "t v=1 1")
    for table, ends in {"both_": ",,,", "rows_": " ,,", "header": ",  ", "stray": "  ,"}.items():
        text = "".join(line + end.strip() * (not CONTROL) + "\n" for line, end in zip(["id,kw", "WT1,5", "WT2,6"], ends))
        write(cluster, text, "--table", table, "--key", "id")
        expected = [] if table in ("rows_", "stray") and not CONTROL else [{"id": "WT1", "kw": 5}, {"id": "WT2", "kw": 6}]
        saved = rows(cluster, f"SELECT * FROM {table} ORDER BY id")
        faults[table] = "" if saved == expected else repr(saved)
report(faults)
