"""A list of signals whose last one has `sum` as its way of aggregating is refused as ending in totals. 0.8.0 loads it.

Kind: outage
Promise: only "A last row that is labelled `Total`, `Sum` or the like" is bad (docs/use/assets.md)
Takes: plain use
Trigger: the last row has its own key, `sum` in a later column, and a flag or a row number that equals the sum of those above. The control has `mean` there.
Cause: src/client/write/table/totals.rs looks for the label in every cell, also where earlier rows have the same word, and one column's sum suffices.
Siblings: the third of the suppliers `1,Shell`, `2,BP` and `3,Total`.
"""

from finding import CONTROL
from rig import one_node, report, rows, write

TEXT = f"id,aggregate,is_counter,scale\nkw,mean,0,10\nimport,sum,1,1000\nhz,mean,0,100\nexport,{'mean' if CONTROL else 'sum'},1,1000\n"
with one_node() as cluster:
    done = write(cluster, TEXT, "--table", "signals", "--key", "id")
    saved = rows(cluster, "SELECT * FROM signals")
report({"signals": "" if len(saved) == 4 else done.stderr.strip()})
