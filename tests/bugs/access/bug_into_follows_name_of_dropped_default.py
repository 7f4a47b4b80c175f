"""A `SELECT INTO` that names no policy files rows under a new policy that only has the name of the dropped default.

Kind: wrong
Promise: B1, E2, docs/reference/influxql.md (a request that names no policy means the default one)
Takes: plain use, three requests at once
Shows: always
Trigger: while a long `SELECT INTO` writes to the default policy `week`, that is dropped, and an agent that names it makes it again. In the control no
    agent does.
Expected: the rest of the result is in `autogen`, which is the default by then.
Got: success, and the rest is in the new `week`, which has never been the default.
Cause: crates/server/src/routes/legacy.rs, `write`. `Target::UntilDropped` carries only a name from one of the statement's writes to the next.
Siblings: bug_write_follows_name_of_dropped_default.py
"""

from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User, fill, need, until

ROWS = 400_000

with up("--nodes", "1", "--store-nodes", "1", "--", "--grace", "0s", "--threads", "2") as cluster, ThreadPoolExecutor(1) as pool:
    user = User(cluster)

    def count(db: str) -> int:
        return sum(row["n"] for row in user.sql(db, "SELECT count(*) AS n FROM copy")[1])

    fill(user, "source", ROWS)
    user.must("CREATE DATABASE plant WITH NAME week")
    copying = pool.submit(user.influxql, "SELECT * INTO plant..copy FROM m GROUP BY *", db="source")
    until("the first rows", lambda: count("plant/week"))
    user.must("DROP RETENTION POLICY week ON plant")
    until("the agent's write", lambda: CONTROL or user.write_v1("plant", "m v=1i 1", rp="week") == 204)
    error, _ = copying.result()
    default, named = count("plant"), count("plant/week")
    need(error or default or named, "the statement was over before the drop")

conclude(named > 0, f"the statement's error: {error}; the default has {default} of its {ROWS} rows, and the new week has {named}")
