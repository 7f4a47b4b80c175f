"""A view `SELECT * FROM sites JOIN t USING (id) ORDER BY 1` gets 400 once a field that it never named is dropped. In 0.8.0 it goes on.

Kind: outage
Promise: the stored text lists columns only "where a view goes by their places" under a time series' `*` (docs/use/assets.md)
Takes: plain use
Trigger: place 1 is the asset table's key, which cannot move, and the last field of `t` is dropped. The control sorts by the name.
Cause: `Growth::mixed` in crates/sql/src/general/places.rs fixes no place of a join, so ties.rs lists every column of `t`.
Siblings: the view shows no new tag or field either.
"""

from finding import CONTROL
from rig import DB, one_node, report, save, send, sql

with one_node() as cluster:
    save(cluster, "t,id=a kw=5,wrong=1 1")
    sql(cluster, "CREATE TABLE sites (id TEXT PRIMARY KEY, site TEXT)")
    sql(cluster, "INSERT INTO sites VALUES ('a', 'north')")
    sql(cluster, f"CREATE VIEW v AS SELECT * FROM sites JOIN t USING (id) ORDER BY {'id' if CONTROL else 1}")
    done = cluster.command("field", "drop", "--db", DB, "t", "wrong")
    assert done.returncode == 0, done
    got = send(cluster, "SELECT kw FROM v", form="csv")
report({"view": "" if got == (200, "kw\n5.0\n") else repr(got)})
