"""A standby answers a new token's `INSERT`, load of rows or InfluxQL change with 401, so the client does not go on to the primary.

Kind: wrong
Promise: "Writes and all other changes get 503 there, also those that name nothing which it has" (docs/operate/standby.md)
Takes: an ordinary fault: a token that is younger than the standby's cut
Shows: 3 of 3, on 0.8.0 too
Trigger: A token is made while the link is cut, and used at the standby. In the control it is made before.
Cause: Only line protocol and the operator's orders ask for `Confirm::ForChange` (crates/server/src/routes/mod.rs, `admit`). `/api/v3/rows`, `/query` and SQL look
    the token up before anything asks whether the site takes writes.
Siblings: By reading, Flight SQL and PostgreSQL's port, where a client signs in before it sends a statement.
"""

import re

from finding import CONTROL, conclude
from rig import link_cut, pair

with pair() as (east, west):

    def mint(name: str) -> str:
        return re.findall(r"wl_\w+", east.must("token", "create", name, "--read", "plant", "--write", "plant"))[0]

    east.save("plant", "t v=1i 1")
    older = mint("older")
    west.catch_up()
    with link_cut(east, west):
        token = older if CONTROL else mint("newer")
        statuses = {
            "INSERT": west.ask("POST", "/api/v3/query_sql", {"db": "plant", "q": "INSERT INTO t (time, v) VALUES (now(), 2)"}, token=token)[0],
            "rows": west.ask("POST", "/api/v3/rows", "{}", token=token, db="plant", table="sites")[0],
            "INTO": west.ask("POST", "/query", token=token, db="plant", q="SELECT v INTO u FROM t")[0],
        }
    conclude(set(statuses.values()) != {503}, f"a valid token's changes got {statuses} at the standby")
