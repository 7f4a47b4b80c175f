"""A `DELETE` or `UPDATE` of a time series gets 42000, where 0.8.0 gave 0A000. So `except NotSupportedError` no longer fires.

Kind: other
Promise: `0A000` means "do without what it names" (docs/use/postgres.md)
Takes: plain use
Shows: 3 of 3. 0.8.0 holds.
Trigger: Such a statement names a time series. The control sends others that are not supported.
Cause: crates/postgres/src/error.rs:24 has "^a query only reads" in place of "SQL only reads", which these messages still say.
Siblings: None known.
"""

import psycopg
from finding import CONTROL
from rig import connect, plant, report

with plant() as cluster:
    link, faults = connect(cluster), []
    for sql in (
        ["LISTEN news", "COPY first TO '/tmp/first'"] if CONTROL else ["DELETE FROM first", "UPDATE first SET v = 2", "TRUNCATE first", "DROP TABLE first"]
    ):
        try:
            link.execute(sql)
        except psycopg.NotSupportedError:
            pass
        except psycopg.Error as error:
            faults.append(f"{sql} got {error.sqlstate}")
    report(faults, "each got 0A000")
