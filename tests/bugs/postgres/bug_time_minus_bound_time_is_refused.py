"""`time - $1` is refused if the driver leaves the type open and binds a time, as JDBC's `setTimestamp` and asyncpg do.

Kind: outage
Promise: a parameter whose type the driver leaves open has that of the value that it meets (docs/use/postgres.md)
Takes: plain use
Shows: every run. 0.8.0 has it too. PostgreSQL answers it
Trigger: the seconds since a bound start. The control casts the parameter.
Cause: `beside` (crates/postgres/src/params/infer.rs) makes what is subtracted from a time an interval, whatever its text is.
Siblings: `time - '2025-03-01'`. A client that has the statement described must be told one type, so this script sends text.
"""

import psycopg
from finding import CONTROL
from rig import DB, column, connect, plant, report

SQL = f"SELECT extract(epoch FROM time - %s{'::timestamp' if CONTROL else ''}) FROM meter"

with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, f"meter kw=1 {(1_740_787_200 + 90) * 10**9}") == 204
    try:
        got = column(link, SQL, ["2025-03-01 00:00:00+00"])
    except psycopg.Error as error:
        got = [str(error)]
report([] if got == [90] else [f"{SQL}: {got}"], "90 s")
