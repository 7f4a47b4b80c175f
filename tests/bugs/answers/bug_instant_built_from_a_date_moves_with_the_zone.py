"""An instant that is built from a UTC date moves by a zone's offset when it meets a local time, and a daily `date_bin` of one matches no date.

Kind: wrong
Promise: a query gives the right answer or fails (docs/start/guarantees.md); "A time without a zone is in UTC" (docs/use/sql.md)
Takes: plain use
Shows: 3 runs of 3. 0.8.0 answers all of these rightly
Trigger: a view's column `DATE '1970-01-01' + seconds * interval '1 second'`, or `time::date + time::time`, equals `time` and is shown as it, but differs
    from `tz(time, ZONE)`. `date_bin('1 day', tz(time, ZONE), DATE …)` equals no date, not even its origin. The controls leave the zone out.
Cause: crates/sql/src/mend/local_days.rs puts whatever came by way of a date on the zone's clock, though not the origin of `date_bin`.
Siblings: `day::timestamptz`, and `extract(epoch FROM tz(time, ZONE) - DATE '1970-01-01')`.
"""

import rig
from rig import START, Case

LINES = [f"meter,id=a seconds={START + n * 600}i {START + n * 600}" for n in range(433)]
VIEWS = ["CREATE VIEW stamped AS SELECT time, DATE '1970-01-01' + seconds * interval '1 second' AS sent, time::date + time::time AS rebuilt FROM meter"]
QUERIES = {
    "SELECT max(extract(epoch FROM {} - sent)) FROM stamped": 0,
    "SELECT count(*) FROM stamped WHERE {} = rebuilt": 433,
    "SELECT count(*) FROM meter WHERE date_bin('1 day', {}, DATE '2025-03-02') = DATE '2025-03-02'": 144,
}
rig.judge(LINES, [Case(sql, sql.format("tz(time, 'Europe/Oslo')"), sql.format("time"), [(value,)]) for sql, value in QUERIES.items()], VIEWS)
