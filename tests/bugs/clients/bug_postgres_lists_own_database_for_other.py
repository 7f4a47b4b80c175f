"""Over PostgreSQL's protocol, `market.information_schema.tables` lists the connection's own database.

Kind: wrong
Promise: docs/use/sql.md: "Likewise `latest('market.public.price')` and `market.information_schema.tables`."
Takes: plain use
Shows: always
Trigger: a connection to another database than the one that is named. The control connects to that one.
Expected: price.
Got: turbine.
Cause: `view_named` in crates/postgres/src/catalog/rewrite.rs passes over the first part of the name.
"""

import subprocess

from cluster import up
from finding import CONTROL, conclude

SQL = "SELECT table_name FROM market.information_schema.tables WHERE table_name IN ('turbine', 'price')"

with up("--nodes", "1", "--store-nodes", "1") as cluster:
    assert cluster.write("farm", "turbine kw=1") == cluster.write("market", "price eur=1") == 204
    url = f"postgresql://me:{cluster.token}@{cluster.nodes[0].entry['pg_address']}/{'market' if CONTROL else 'farm'}"
    listed = subprocess.run(["psql", url, "-XAtc", SQL], capture_output=True, text=True, check=True, timeout=60).stdout.split()
conclude(listed != ["price"], f"the market's tables are {listed}")
