"""Gap filling gets 400 if a bound comes from a full join of two tables of one row. 0.8.0 answers it.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: a rare combination
Trigger: the two rows do not match, so the join has two. The control has a left join.
Cause: crates/sql/src/gapfill/implied.rs took DataFusion's word that such a join has one row, and made a scalar subquery of it.
"""

import rig
from rig import HOUR, START, Case

QUERY = """SELECT n FROM (SELECT date_bin_gapfill(interval '1 hour', time) AS hour, count(kw) AS n
    FROM t, (SELECT since FROM (SELECT min(time) AS since FROM t) a {} JOIN (SELECT max(time) AS until FROM t) b ON since = until) r
    WHERE time >= since GROUP BY hour)""".format
rig.judge([f"t kw=1 {START}", f"t kw=2 {START + 2 * HOUR}"], [Case("a full join", QUERY("FULL"), QUERY("LEFT"), [(1,), (0,), (1,)])])
