"""`write --key` saves `15.06.65` in 2065, and an evening with its offset as the next day.

Kind: loss
Promise: a file is saved as it reads, or refused (docs/use/loading-files.md)
Takes: plain use
Trigger: those cells in a column of dates. The control has ISO dates.
Cause: The years 50 to 68 were this century's. An instant got its date in UTC. No year was below 1000.
"""

from finding import CONTROL
from rig import one_node, report, save, sql, write

# Each with its date, and whether it may be refused.
CELLS = [("15.06.65", "1965-06-15", True), ("2019-06-01T19:00-05:00", "2019-06-01", True), ("2019-06-01T00:00+02:00", "2019-06-01", False)]
CELLS += [("0001-01-01", "0001-01-01", False), ("15.06.2065", "2065-06-15", False)]
faults = {}
with one_node() as cluster:
    save(cluster, "t v=1 1")
    sql(cluster, "CREATE TABLE asset (id INT PRIMARY KEY, built DATE)")
    for number, (cell, date, may_refuse) in enumerate(CELLS):
        write(cluster, f"id,built\n{number},{date if CONTROL else cell}\n", "--table", "asset")
        saved = sql(cluster, f"SELECT built FROM asset WHERE id = {number}")
        faults[cell] = "" if saved == [{"built": date}] or (may_refuse and not saved) else repr(saved)
report(faults)
