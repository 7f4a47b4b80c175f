"""A local midnight that is bound as a time, and is cast to a date further on, picks the day before. A time of day with an offset is refused.

Kind: wrong
Promise: of a `date`, "a time of day and an offset after it are passed over" (docs/use/postgres.md)
Takes: plain use
Trigger: those values as text without a type. The control writes them in the query.
Cause: Its first place made it an instant in UTC. A time of day kept the offset that JDBC adds.
"""

import psycopg
from finding import CONTROL
from rig import DB, column, connect, plant, report

CASES = {"time >= %(v)s AND time::date = %(v)s::date": "2025-03-01T00:00:00.000+01:00", "time::time = %(v)s": "08:00:00" + "+01" * (not CONTROL)}
faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "t v=1 1740816000000000000") == 204
    for test, value in CASES.items():
        sql = f"SELECT v FROM t WHERE {test}"
        try:
            got: object = column(link, sql % {"v": f"'{value}'"}) if CONTROL else column(link, sql, {"v": value})
        except psycopg.Error as error:
            got = error
        faults += [] if got == [1] else [f"{test}: {got}"]
report(faults, "both found the row")
