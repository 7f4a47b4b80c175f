"""If two policies are created at once, the one without `DEFAULT` takes the other's `DEFAULT` away, so points are filed in `autogen`.

Kind: loss
Promise: Q21, E1, docs/reference/influxql.md (the default "is `autogen` until a statement with `DEFAULT` changes it")
Takes: plain use
Shows: always
Trigger: `CREATE RETENTION POLICY year ... DEFAULT` and `CREATE RETENTION POLICY day ...` are sent together, as a provisioning tool does. In the
    control the second waits for the first.
Expected: in either order `year` is the default, and a write that names no policy is saved there.
Got: both succeed, and the write is saved in `autogen`, under its retention.
Cause: crates/influxql/src/manage.rs:158. A database's first policy also records the default that the asked node knows of, and the commit does not
    depend on that still being the default.
Siblings: likely an `ALTER ... DEFAULT` beside the first `CREATE` or `ALTER` of another policy.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User, need

ROUNDS = 20

with up("--nodes", "1", "--store-nodes", "1", "--", "--threads", "2") as cluster, ThreadPoolExecutor(1) as pool:
    operator, misfiled = User(cluster), 0
    for number in range(ROUNDS):
        db = f"plant{number}"
        operator.must(f"CREATE DATABASE {db}")
        first = pool.submit(operator.must, f"CREATE RETENTION POLICY year ON {db} DURATION 365d REPLICATION 1 DEFAULT")
        first.result() if CONTROL else time.sleep(number % 4 / 2000)
        operator.must(f"CREATE RETENTION POLICY day ON {db} DURATION 1d REPLICATION 1")
        first.result()
        need(operator.write_v1(db, "m v=1i") == 204, "a write")
        misfiled += operator.values(f"{db}/year") != [1]

conclude(misfiled > 0, f"in {misfiled} of {ROUNDS} databases, a point missed the policy that was created as the default")
