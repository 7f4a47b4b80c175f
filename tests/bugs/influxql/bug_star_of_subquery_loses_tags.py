"""`SELECT * FROM (SELECT v, id FROM t) GROUP BY *` shows `id` neither as a tag nor as a column, so the devices' rows cannot be told apart.

Kind: wrong
Promise: Q19
Takes: plain use
Shows: always
Trigger: the outer statement groups by `*` or a regular expression, and the subquery selects a tag. The control has no GROUP BY.
Expected: the column `id`, as InfluxDB 1.6 gives.
Got: only times and values.
Cause: in crates/influxql/src/plan/mod.rs, `wildcard_columns` leaves out every tag under a pattern in GROUP BY, but `series_tags` takes only the tags
    that the subquery groups by, and not those among its columns.
Siblings: none seen.
"""

from finding import CONTROL
from rig import T0, compare

GROUP = "" if CONTROL else " GROUP BY *"
BOTH = [[1, "a", 1], [2, "b", 2]]
compare(
    [f"t,id=a v=1 {T0 + 1}", f"t,id=b v=2 {T0 + 2}"],
    {
        f"SELECT * FROM (SELECT v, id FROM t){GROUP}": BOTH,
        f"SELECT * FROM (SELECT * FROM t){GROUP}": BOTH,
        f"SELECT * FROM (SELECT max(v), id FROM t){GROUP}": BOTH[1:],
    },
)
