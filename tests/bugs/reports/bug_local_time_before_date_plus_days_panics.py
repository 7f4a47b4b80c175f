"""`integral` and gap filling get 500 from a panic under `tz(time, zone) < day + 1`, or `>= current_date - 1`. 0.8.0 answers them.

Kind: outage
Promise: "a date that is compared with a time in a zone is that zone's midnight" (docs/use/sql.md); an upgrade keeps what worked (docs/operate/upgrading.md)
Takes: plain use
Trigger: a bound of a time in a zone is a date plus or minus a number. The control adds `interval '1 day'`.
Cause: the kernel `local_midnight` in crates/sql/src/mend/zones.rs takes its operand for dates, and gets another type when that bound is worked out during planning.
Siblings: `increase`.
"""

import json

from cluster import http
from finding import CONTROL
from rig import DB, START, one_node, report, save

LOCAL, STEP = "tz(time, 'Europe/Oslo')", "interval '1 day'" if CONTROL else "1"
ROWS = f"t WHERE {LOCAL} >= DATE '2025-03-02' AND {LOCAL} < DATE '2025-03-02' + {STEP}"
QUERIES = {
    "integral": f"SELECT integral(kw, interval '1 hour') AS x FROM {ROWS}",
    "buckets": f"SELECT count(*) AS x FROM (SELECT date_bin_gapfill(interval '1 hour', time), avg(kw) FROM {ROWS} GROUP BY 1)",
}
faults = {}
with one_node() as cluster:
    save(cluster, *(f"t kw=1 {START + 3600 * hour}" for hour in range(72)))
    for name, query in QUERIES.items():
        status, body = http(f"{cluster.nodes[0].url}/api/v3/query_sql", cluster.token, json.dumps({"db": DB, "q": query}).encode(), 60)
        faults[name] = "" if json.loads(body) == [{"x": 24}] else f"{status} {body.decode()}"
report(faults)
