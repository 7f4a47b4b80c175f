"""Gap filling stops at the data if its bounds are on `time::date`, in a left join's `ON`, or in a table of one row.

Kind: wrong
Promise: "Buckets run between the bounds on time" (docs/use/sql.md)
Takes: plain use
Trigger: those forms. The control compares the time with constants.
Cause: Only comparisons of the time itself with a constant or a subquery were bounds, and only in inner joins.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a kwh={n * 10},kw=60 {START + n * 600}" for n in range(3 * 144 + 1)]
DAYS = "SELECT count(*) FROM (SELECT date_bin_gapfill(interval '1 day', time), avg(kw) FROM {} GROUP BY 1)"
RANGE = "time >= '2025-02-27' AND time < '2025-03-07'"
FORMS = [
    "meter WHERE time::date >= '2025-02-27' AND time::date <= '2025-03-06'",
    "meter WHERE time::date BETWEEN '2025-02-27' AND '2025-03-06'",
    "meter WHERE date_trunc('day', time) > '2025-02-26' AND '2025-03-06T12:00:00' > date_trunc('day', time)",
    f"(SELECT 'a' AS id) asset LEFT JOIN meter ON asset.id = meter.id AND {RANGE}",
    "meter, (SELECT timestamp '2025-02-27' AS lo, timestamp '2025-03-07' AS hi) r WHERE time >= lo AND time < hi",
    "meter JOIN (SELECT min(time) - interval '2 days' AS lo, max(time) + interval '2 days' AS hi FROM meter) r ON time BETWEEN lo AND hi",
]
rig.judge(LINES, [Case(form, DAYS.format(form), DAYS.format(f"meter WHERE {RANGE}"), [(8,)]) for form in FORMS])
