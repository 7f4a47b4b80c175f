"""A retention policy that becomes the default after `database limit` has no limits, so the same senders pass them all.

Kind: other
Promise: E14, LS1. senders.md gives `database limit` "so that it cannot happen again".
Takes: plain use
Shows: always
Trigger: Three databases get their limits. Each then gets a default policy: by `CREATE`, by `ALTER`, and by the undrop of a former one. An agent writes
    past the limits to `/write?db=NAME`. The control sets the limits last.
Expected: 400 for the lines past a limit.
Cause: The limits are settings of one database, a policy is a database of its own, and nothing that changes the default looks at them.
Siblings: bug_limit_of_database_misses_its_default_policy.py
"""

import time

from cluster import wait_for
from finding import CONTROL, conclude
from leads_rig import call, one_node

PAST_LIMITS = {
    "series": "\n".join(f"turbine,msg={number} kw=1" for number in range(100)),
    "future": f"turbine,msg=0 kw=1 {time.time_ns() + 86_400 * 10**9}",
    "tables": "\n".join(f"table{number} kw=1" for number in range(5)),
    "columns": "turbine,msg=0 " + ",".join(f"field{number}=1" for number in range(20)),
}
DATABASES = ("created", "altered", "undropped")


def order(*words: str) -> None:
    done = cluster.command(*words)
    assert done.returncode == 0, done.stderr


def manage(statement: str) -> None:
    assert "error" not in (said := call(cluster, "/query", b"", q=statement)[1]), said


def limit() -> None:
    for db in DATABASES:
        order("database", "limit", db, "--series", "10", "--future", "1h", "--tables", "2", "--columns", "5")


with one_node() as cluster:
    for db in DATABASES:
        manage(f"CREATE DATABASE {db}")
    manage('CREATE RETENTION POLICY "year" ON altered DURATION 52w REPLICATION 1')
    manage('CREATE RETENTION POLICY "year" ON undropped DURATION 52w REPLICATION 1 DEFAULT')
    order("database", "drop", "undropped/year")
    if not CONTROL:
        limit()
    manage('CREATE RETENTION POLICY "year" ON created DURATION 52w REPLICATION 1 DEFAULT')
    manage('ALTER RETENTION POLICY "year" ON altered DEFAULT')
    order("database", "undrop", "undropped/year")
    if CONTROL:
        limit()
    passed = []
    for db in DATABASES:
        wait_for("a sound write", lambda: call(cluster, "/write", b"turbine,msg=0 kw=1", db=db)[0] == 204)
        assert cluster.query(f"{db}/year", "SELECT kw FROM turbine")[1] == [{"kw": 1}]
        for name, lines in PAST_LIMITS.items():
            while (status := call(cluster, "/write", lines.encode(), db=db)[0]) == 503:
                time.sleep(0.2)
            passed += [f"{db}: {name}"] * (status != 400)
conclude(bool(passed), f"writes passed these limits: {passed}")
