"""A policy that is created while its database is dropped stays behind, and passes to the next holder of the name.

Kind: wrong
Promise: E4, docs/reference/influxql.md (`DROP DATABASE` drops its policies too)
Takes: plain use
Shows: mostly within a few rounds, in 0.6.0 too
Trigger: `DROP DATABASE` and `CREATE RETENTION POLICY` are sent to two nodes at about the same time, up to 40 times. The control sends them in turn.
Expected: the policy is made first and dropped with its database, or it is refused with "database not found".
Got: both succeed, and the policy is there without its database.
Cause: crates/influxql/src/manage.rs. Only the asked node checks that the database exists. The coordinator makes the policy by its name.
Siblings: `ALTER RETENTION POLICY ... DEFAULT` beside the drop of that policy leaves a default that names nothing.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import up
from finding import CONTROL, conclude
from rig import User

ROUNDS, left = 40, []

with up("--nodes", "2", "--store-nodes", "1", "--", "--grace", "0s", "--threads", "2") as cluster, ThreadPoolExecutor(1) as pool:
    one, other = User(cluster), User(cluster, node=1)
    for number in range(ROUNDS):
        one.must(f"CREATE DATABASE db{number}")
        drop = pool.submit(one.must, f"DROP DATABASE db{number}")
        if CONTROL:
            drop.result()
        time.sleep(number % 5 / 2000)
        other.influxql(f"CREATE RETENTION POLICY week ON db{number} DURATION 7d REPLICATION 1")
        drop.result()
        if left := one.databases():
            break

conclude(bool(left), f"after {number + 1} rounds, the databases are {left}")
