"""A row that was saved at '2025-07-01 10:00:00 CET' is not found by that very text, since queries still read it an hour earlier in summer.

Kind: wrong
Promise: FR4, PG5: a time in text means one instant, the one that PostgreSQL takes it for
Takes: plain use
Shows: always. 0.9.0 finds the row, since it saves it an hour early too.
Trigger: `COPY` and `INSERT` each save a row at that time, and a query asks for `time = '2025-07-01 10:00:00 CET'`. In the control it is January.
Expected: both rows. There are none, and a range with such bounds is off by an hour.
Cause: crates/assets/src/zones.rs reads an abbreviation as its fixed offset only for values that are converted to be saved. A query's text is cast
    by Arrow, which takes CET for the region.
Fix: pass text through `with_certain_zones` wherever a query casts it to a time.
Siblings: WET, MET and EET. A value that is cast in the statement before it is saved, and the conditions of `UPDATE` and `DELETE`, which were not tried.
"""

import psycopg
from finding import CONTROL, conclude
from inlets_rig import one_node, postgres_url

TIME = f"2025-{'01' if CONTROL else '07'}-01 10:00:00 CET"

with one_node() as cluster:
    assert cluster.write("plant", "t,way=line v=0 1") == 204
    with psycopg.connect(postgres_url(cluster, "plant"), autocommit=True) as link:
        link.execute(f"INSERT INTO t (time, way, v) VALUES ('{TIME}', 'insert', 1)")
        with link.cursor().copy("COPY t (time, way, v) FROM STDIN (FORMAT csv)") as rows:
            rows.write(f"{TIME},copy,1\n")
        found = [way for (way,) in link.execute(f"SELECT way FROM t WHERE time = '{TIME}' ORDER BY way")]
conclude(found != ["copy", "insert"], f"of the two rows at {TIME}, a query for that time finds {found}")
