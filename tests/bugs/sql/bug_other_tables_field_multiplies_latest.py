"""`latest` gives a row for each field if the query names a column `field` of any other table, so counts and sums are multiplied.

Kind: wrong
Promise: docs/use/historian.md
Takes: plain use
Shows: always
Trigger: `latest('m')` is joined to a table of assets with a tag `field`, as an oil field has. The control names its tag `area`.
Expected: one device, rated 2,000.
Got: four, rated 8,000. Selecting a field of `latest` gets 400 instead.
Cause: crates/sql/src/general/current.rs picks the form by whether the word occurs anywhere in the query.
"""

import rig
from rig import START, Case

# Every ten minutes from 00:00 to 03:00. The counter rises by 1 a minute, and the state changes every twenty minutes, last to Stop.
LINES = [f'm,id=a kwh={100 + n * 10},kw={n},units={n}i,state="{"Run" if n % 4 < 2 else "Stop"}" {START + n * 600}' for n in range(19)]
RATED = "SELECT a.{0}, count(*), sum(a.rated) FROM latest('m') l JOIN asset a ON a.id = l.id GROUP BY a.{0}".format

rig.judge(
    [*LINES, "asset,id=a,field=north,area=north rated=2000 0"],
    [Case("a join", RATED("field"), RATED("area"), [("north", 1, 2000)], may_refuse=True)],
)
