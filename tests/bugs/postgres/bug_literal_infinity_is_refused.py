"""`time < 'infinity'` is refused, though the same value can be bound.

Kind: outage
Promise: "As a bound of times, either is no bound" (docs/use/postgres.md)
Takes: plain use
Trigger: the literal, as psycopg2 sends it. The control names the years 1 and 9999.
Cause: Only the port's decoder knew the word.
"""

import psycopg
from finding import CONTROL
from rig import column, connect, plant, report

FIRST, LAST = ("'0001-01-01'", "'9999-12-31'") if CONTROL else ("'-infinity'", "'infinity'")
faults = []
with plant() as cluster, connect(cluster) as link:
    for test in f"time < {LAST}", f"time BETWEEN {FIRST}::timestamp AND {LAST}::timestamptz", f"time::date < {LAST}", f"time::date > date {FIRST}":
        try:
            faults += [] if column(link, f"SELECT v FROM first WHERE {test}") == [1] else [test]
        except psycopg.Error as error:
            faults.append(f"{test}: {error}")
report(faults, "every bound passes the row")
