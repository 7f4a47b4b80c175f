"""An InfluxQL `DELETE` that runs while its database is dropped erases only some of its policies, as an undrop shows.

Kind: wrong
Promise: E2, docs/reference/influxql.md ("A statement that erases does all that it says, or nothing")
Takes: plain use
Shows: mostly within a few rounds
Trigger: a database has a row in each of 30 policies. `DELETE` and `DROP DATABASE` are sent to two nodes at about the same time, and the drop is undone, up
    to 30 times. The control sends them in turn.
Expected: all rows are gone, or none is.
Got: the statement succeeds, and only some are.
Cause: crates/influxql/src/read/databases.rs. Each policy is looked up by a catalog of its own, and one that is not found is passed over.
Siblings: `DROP SERIES` and `DROP MEASUREMENT`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User, need, until

ROUNDS, NAMES = 30, ["plant", *(f"plant/p{number}" for number in range(29))]

with up("--nodes", "2", "--store-nodes", "1", "--", "--grace", "0s", "--threads", "2") as cluster, ThreadPoolExecutor(8) as pool:
    one, other, empty = User(cluster), User(cluster, node=1), NAMES
    for number in range(ROUNDS):
        list(pool.map(lambda name: until("a write to be saved", lambda: one.write(name, "m v=1i 1") == 204), empty))
        delete = pool.submit(other.influxql, "DELETE FROM m WHERE time < 10", db="plant")
        if CONTROL:
            delete.result()
        time.sleep(number % 5 / 1000)
        one.must("DROP DATABASE plant")
        error = delete.result()[0]
        need(one.call("POST", "/api/v3/configure/undrop", {"db": "plant"})[0] == 200, "the undrop")
        empty = [name for name, values in zip(NAMES, pool.map(one.values, NAMES)) if not values]
        if 0 < len(empty) < len(NAMES):
            break

conclude(0 < len(empty) < len(NAMES), f"in round {number + 1}, the statement said {error} and erased {len(empty)} of {len(NAMES)} policies")
