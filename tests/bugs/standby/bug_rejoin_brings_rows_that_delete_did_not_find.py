"""`rejoin` merges stranded points that the new primary has deleted with InfluxQL since, if the statement found no row there.

Kind: leak
Promise: SB12, a point "that the primary has written, deleted or dropped since stays as the primary has it" (docs/operate/standby.md)
Takes: an ordinary fault: the rows that are to go came within the lag, or to a cut-off primary
Shows: 3 of 3, on 0.8.0 too
Trigger: The cut-off site gets a point of a device. The new primary acknowledges `DELETE FROM t WHERE device = 'b'`. In the control the device has an older
    point too, and the same statement keeps the stranded one out.
Cause: A statement whose search finds nothing commits nothing (crates/influxql/src/erase/mod.rs:67). So the primary's feed has no event by which the merge
    (crates/standby/src/stranded/merge.rs, `overtake`) could leave the point out.
Siblings: Seen with `DELETE` without `FROM`, `DROP SERIES`, and `DROP MEASUREMENT` or `DROP DATABASE` of one that only the old site has.
"""

from finding import CONTROL, conclude
from rig import column, influxql, link_cut, need, pair

with pair() as (east, west):
    east.save("plant", "t,device=a v=1i 1" + ("\nt,device=b v=0i 1" if CONTROL else ""))
    west.catch_up()
    with link_cut(east, west):
        east.save("plant", "t,device=b v=2i 2")
        west.must("standby", "promote")
        need(influxql(west, "plant", "DELETE FROM t WHERE device = 'b'") == (200, {"statement_id": 0}), "the delete to be acknowledged")
    east.await_role("superseded")
    print(east.must("standby", "rejoin", "--of", west.url))
    found = column(west, "plant", "t")
    conclude(found != [1], f"after the delete of the device whose value is 2, the primary has {found}")
