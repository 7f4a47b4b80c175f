"""`SHOW TAG VALUES CARDINALITY … WHERE site != 'north'` counts series without a site, which InfluxDB 1.6 leaves out.

Kind: wrong
Promise: Q19
Takes: plain use
Shows: always
Trigger: the condition passes a series by a tag that it lacks, or by `_name`. In the control it does not.
Expected: the counts that InfluxDB 1.6.7 gave.
Got: the count of what `SHOW TAG VALUES` lists.
Cause: for this count alone, InfluxDB tests each series a second time, with missing tags as null. crates/influxql/src/show/mod.rs does not.
Siblings: none.
"""

from finding import CONTROL
from rig import T0, compare

TESTS = {"site = 'south'": [[1]]}
if not CONTROL:
    TESTS |= {"site != 'north'": [[1]], "site = ''": [], "none = '' OR host = 'a'": [[1]], "_name = 'cpu'": []}
compare(
    [f"cpu,host=a,site=north v=1 {T0}", f"cpu,host=b,site=south v=1 {T0}", f"cpu,host=c v=1 {T0}"],
    {f"SHOW TAG VALUES CARDINALITY WITH KEY = host WHERE {test}": rows for test, rows in TESTS.items()},
)
