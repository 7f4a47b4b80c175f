"""A token that may only write pushes every other row out of `system.audit` within seconds.

Kind: other
Promise: the audit trail tells who made each change (docs/operate/securing.md)
Takes: plain use
Shows: always
Trigger: The operator drops a database, and the writer then sends 1,100 of `INSERT`. The control sends 100.
Cause: Each has a deed, and the catalog holds only the latest 1,000 (crates/catalog/src/audit.rs).
"""

import re

from finding import CONTROL, conclude
from rigs import rig_of

sites = rig_of("sites")

with sites.site("--memory", "512MiB", nodes=1) as site:
    site.save("plant", "t v=1i 1")
    site.save("other", "t v=1i 1")
    token = re.findall(r"wl_\w+", site.must("token", "create", "device", "--write", "plant"))[0]
    site.must("database", "drop", "other")
    for _ in range(100 if CONTROL else 1100):
        status, text, _ = site.ask("POST", "/api/v3/query_sql", {"db": "plant", "q": "INSERT INTO t (time, v) VALUES (now(), 2)"}, token=token)
        sites.need(status == 200, text)
    found = site.sql("plant", "SELECT action, count(*) AS n FROM system.audit GROUP BY action")
    conclude(all(row["action"] != "drop database" for row in found), f"the trail has {found}")
