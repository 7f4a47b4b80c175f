"""For a day after a retention is shortened, lines that are too old for it take places, so a sound new device gets 400 in a database with one series.

Kind: wrong
Promise: E14, and crates/limits/README.md ("A new series gets 400 only if stored series fill the limit").
Takes: plain use
Shows: always. So does 0.9.0.
Trigger: A database with one series and a limit of 10 has its retention shortened to an hour. One request has yesterday's rows of 20 other series, and
    then a present row of a new device. The control shortens it with `--now`, so that the old lines are refused for their age.
Expected: The new device's row is saved. The old rows show nowhere and count for nothing afterwards: the same line is taken if it is sent alone.
Cause: While the shortening can be undone, old lines are saved and hidden. crates/ingest/src/resolve/series.rs, `all_series` and `screen_by_limit`,
    claim places for them, though a census, which goes by `shown_retention_of`, never counts them.
Fix: claim no place for a row that is older than the shown retention, or claim for such rows last.
Siblings: a table's own retention; `INSERT` and frames, which are refused whole for such rows.
"""

import time

from cluster import up
from finding import CONTROL, conclude
from guards_rig import SMALL, order, save, write

with up("--nodes", "1", "--", *SMALL) as cluster:
    save(cluster, "plant", "t,id=first v=1")
    order(cluster, "database", "limit", "plant", "--series", "10")
    order(cluster, "database", "retain", "plant", "1h", *["--now"] * CONTROL)
    yesterday = time.time_ns() - 86_400 * 10**9
    lines = [f"t,id=retired{at} v=1 {yesterday}" for at in range(20)] + ["t,id=new v=1"]
    status, _ = write(cluster.nodes[0].url, cluster.token, "plant", "\n".join(lines))
    assert status in (204, 400), status
    stored = [row["id"] for row in cluster.query("plant", "SELECT DISTINCT id FROM t ORDER BY id")[1]]
conclude("new" not in stored, f"the request got {status}, and under a limit of 10 the database has the series {stored}")
