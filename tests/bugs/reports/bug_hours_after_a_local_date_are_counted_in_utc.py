"""From a date to 24 hours after it, a time in New York passes for 19 hours, and one in Tokyo for 33. In 0.8.0 both pass for 24.

Kind: wrong
Promise: Q1; "a date that is compared with a time in a zone is that zone's midnight" (docs/use/sql.md)
Takes: plain use
Trigger: `tz(time, zone) >= day AND tz(time, zone) < day + interval '24 hours'`. The control adds `interval '1 day'`.
Cause: `meet_locally` in crates/sql/src/mend/zones.rs moves only a bare date. With hours added it is a time without a zone, which stays in UTC.
Siblings: `day + TIME '06:00'`, and `date_trunc('month', day)` as the other bound.
"""

from finding import CONTROL
from rig import START, one_node, report, save, sql

DAY, SPAN = "DATE '2025-03-02'", "1 day" if CONTROL else "24 hours"
faults = {}
with one_node() as cluster:
    save(cluster, *(f"t kwh=1 {START + 3600 * hour}" for hour in range(72)))
    for zone in ("America/New_York", "Asia/Tokyo"):
        [row] = sql(cluster, f"SELECT count(*) AS n FROM t WHERE tz(time, '{zone}') >= {DAY} AND tz(time, '{zone}') < {DAY} + interval '{SPAN}'")
        faults[zone] = "" if row["n"] == 24 else f"{row['n']} hours"
report(faults)
