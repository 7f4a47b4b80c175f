"""`information_schema.views` shows a token the names of columns in a database that it may not read, though the view's author wrote only `*`.

Kind: leak
Promise: a listing needs the grant to read each database that it reads (docs/operate/securing.md), and a view gives no rights (docs/use/assets.md)
Takes: a rare combination
Shows: every time. 0.8.0 shows only the author's text.
Trigger: a view goes by the places of `*` in another database's table. The control sorts by a name.
Cause: `tied` (crates/sql/src/general/ties.rs) writes that table's columns into the stored text, which any reader of the view's database sees.
Siblings: in a join, the text has all of the table's columns.
"""

import json

from cluster import http
from finding import CONTROL
from rig import DB, plant, post, report

with plant() as cluster:
    assert cluster.write("market", "bid,buyer_acme=yes discount_acme=1 1") == 204
    assert post(cluster, f"CREATE VIEW bids AS SELECT * FROM market.public.bid ORDER BY {'time' if CONTROL else 3}")[0] == 200
    token = cluster.command("token", "create", "tenant", "--read", DB).stdout.split()[-1]

    def ask(sql: str) -> tuple[int, bytes]:
        return http(f"{cluster.nodes[0].url}/api/v3/query_sql", token, json.dumps({"db": DB, "q": sql}).encode())

    assert ask("DESCRIBE bids")[0] == ask("SELECT * FROM market.information_schema.columns")[0] == 403
    status, text = ask("SELECT * FROM information_schema.views")
    assert status == 200, text
report([f"the tenant read {text.decode()}"] if b"acme" in text else [], "the tenant sees no column of the other database")
