"""A statement of a token that may write to its database, but not read it, gets 403 now and then, and always if it is long.

Kind: other
Promise: docs/use/sql.md ("`INSERT` needs the grant to write to its table's database")
Takes: plain use
Shows: in about one statement of ten
Trigger: such a token sends 100 `INSERT`s of 20,000 rows. In the control it may read too.
Expected: each gets 200.
Got: 403, "the token job may not read the database farm".
Cause: crates/sql/src/session.rs files each statement as a reader of its database, and crates/door/src/revocation.rs ends such readers every 250 ms.
Siblings: `windlass write` into a table without time.
"""

import json
from collections import Counter

from cluster import http, up
from finding import CONTROL, conclude

INSERT = "INSERT INTO t SELECT to_timestamp(value) AS time, value AS v FROM generate_series(1, 20000)"

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    assert cluster.write("farm", "t v=1i 1") == 204
    token = cluster.command("token", "create", "job", "--write", "farm", *["--read", "farm"] * CONTROL).stdout.strip()
    body = json.dumps({"db": "farm", "q": INSERT}).encode()
    statuses = Counter(http(f"{cluster.nodes[0].url}/api/v3/query_sql", token, body, 60)[0] for _ in range(100))
    assert statuses[200] or statuses[403], statuses
conclude(statuses[403] > 0, f"the statements got {dict(statuses)}")
