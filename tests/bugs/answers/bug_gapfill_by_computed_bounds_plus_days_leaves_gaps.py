"""Gap filling by a zoned time plus a day leaves buckets out, if subqueries give bounds near a change of clocks.

Kind: wrong
Promise: `date_bin_gapfill` "adds a row for each empty bucket of each group" (docs/use/sql.md)
Takes: a rare combination
Trigger: the range ends in the hour that Oslo's clocks repeat. The control has constant bounds.
Cause: Such bounds change places when the day is added, and only constant ones were corrected.
"""

import rig
from rig import Case

# 2025-10-26T00:35:00Z, and 35 minutes later.
LINES = ["t v=1 1761438900", "t v=1 1761441000"]
QUERY = """WITH filled AS (
    SELECT date_bin_gapfill(interval '5 minutes', tz(time, 'Europe/Oslo') + interval '1 day') AS b, count(*) AS n FROM t
    WHERE time >= ({0} timestamp '2025-10-26T00:30:00') AND time < ({0} timestamp '2025-10-26T01:15:00') GROUP BY b)
SELECT count(*) FROM filled WHERE b BETWEEN (SELECT min(b) FROM filled WHERE n > 0) AND (SELECT max(b) FROM filled WHERE n > 0)""".format
rig.judge(LINES, [Case("autumn", QUERY("SELECT"), QUERY(""), [(6,)])])
