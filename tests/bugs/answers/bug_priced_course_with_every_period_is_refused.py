"""`integral(kw * price)` gets 400 over tariffs that have every period which it crosses.

Kind: outage
Promise: what 0.8.0 answered rightly stays answered
Takes: plain use
Shows: 3 runs of 3. 0.8.0 answers all three rightly
Trigger: another site's prices begin later, and this meter was silent for an hour; the period is reckoned from `to_unixtime`; or a day as text is joined
    to a date, which gives an internal error. The control has no join.
Cause: `read` (crates/sql/src/courses/timetable.rs) wants an hour for all sites, and `timetable` (covered.rs) finds no grid in arithmetic on seconds.
    The third seems to come from planning a `USING` join again once its keys have casts.
Siblings: a local hour that is joined by `USING` to a column of times gives that internal error in every build.
"""

import rig
from rig import HOUR, START, Case

LINES = [f"t,id=a,site=n kw=10 {START + hour * HOUR}" for hour in (0, 1, 3, 4)]
HOURS = "generate_series(TIMESTAMP '2025-03-01', TIMESTAMP '2025-03-03', interval '1 hour')"
TABLES = [
    "CREATE TABLE prices (site TEXT, period TIMESTAMP, price DOUBLE, PRIMARY KEY (site, period))",
    f"INSERT INTO prices SELECT site, value, 1 FROM {HOURS}, (VALUES ('n'), ('s')) s (site) WHERE site = 'n' OR value >= '2025-03-02'",
    "CREATE VIEW quarters AS SELECT value AS period, 1.0 AS price FROM generate_series(0, 95)",
    "CREATE VIEW days AS SELECT DISTINCT period::date AS period, price FROM prices",
]
QUERY = "SELECT integral(kw * price, interval '1 hour') FROM (SELECT *, {} AS period FROM t) x JOIN {} GROUP BY id".format
JOINS = {
    "date_trunc('hour', time)": "prices USING (site, period)",
    "to_unixtime(time) / 900 % 96": "quarters USING (period)",
    "to_char(time, 'YYYY-MM-DD')": "days USING (period)",
}
rig.judge(LINES, [Case(join, QUERY(key, join), "SELECT integral(kw, interval '1 hour') FROM t GROUP BY id", [(40,)]) for key, join in JOINS.items()], TABLES)
