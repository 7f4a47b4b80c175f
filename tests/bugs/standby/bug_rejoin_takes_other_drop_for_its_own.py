"""After the final drop of any database with a long list of policies, `rejoin` merges no young database, and says that the primary has dropped each.

Kind: wrong
Promise: `rejoin` "merges the rows into the primary by their names", and sets aside those of a young database only "under a name that the primary has dropped
    since, or has for a database from before" (docs/operate/standby.md). 0.8.0 merges them
Takes: an ordinary fault, and a final drop at the new primary of a database whose names, with those of its policies, are over 256 bytes together
Shows: 3 of 3
Trigger: The cut-off site gets a point in a new database. The new primary drops another one, which has six policies, with `--now`. In the control it has two.
Cause: `Course::has_dropped` (crates/standby/src/stranded/course.rs:70) learns the names of a final drop from its deed, which is cut short, and takes a list
    that ends in `…` to hold every name.
Siblings: By reading, the deed of any other order in the same entry as a final drop counts as dropping the database that it names (course.rs:51).
"""

from finding import CONTROL, conclude
from rig import column, influxql, link_cut, need, pair

OTHER = "customer_0123456789abcdef0123456789abcdef"
POLICIES = ["one_day", "one_week", "one_month", "one_year", "five_years", "forever"]

with pair() as (east, west):
    east.save(OTHER, "t v=1i 1")
    for policy in POLICIES[:2] if CONTROL else POLICIES:
        made = influxql(east, OTHER, f"CREATE RETENTION POLICY {policy} ON {OTHER} DURATION INF REPLICATION 1")
        need(made == (200, {"statement_id": 0}), "a policy")
    west.catch_up()
    with link_cut(east, west):
        east.save("fresh", "t v=2i 2")
        west.must("standby", "promote")
        west.must("database", "drop", OTHER, "--now")
    east.await_role("superseded")
    said = east.must("standby", "rejoin", "--of", west.url)
    print(said)
    found = column(west, "fresh", "t")
    conclude(found != [2], f"a database that nobody dropped has {found}; rejoin called it dropped: {'has dropped that database' in said}")
