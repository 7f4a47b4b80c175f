"""A join by `IS NOT DISTINCT FROM` on a tag and `=` on the time compares every meter with every other, and passes the time limit.

Kind: outage
Promise: what a fleet's readings are joined by does not decide whether they can be
Takes: plain use, where some series lack the tag
Shows: every run
Trigger: 60,000 meters have two readings each, of which each is joined to the one before. The control has `=` for both, and so leaves out the meter without a tag.
Cause: DataFusion makes a key of such a condition only if the join has no other (crates/sql/src/general/null_safe.rs).
"""

from finding import CONTROL, conclude
from generate import SECOND, START
from rig import lone

METERS = 60_000
EQUALS = "=" if CONTROL else "IS NOT DISTINCT FROM"

with lone() as node:
    for step in range(2):
        node.save("\n".join(f"m{f',id=m{number}' * (number > 0)} v={step}i {START + step * SECOND}" for number in range(METERS)))
    status, text = node.sql(f"SELECT sum(a.v - b.v) AS n FROM m a JOIN m b ON (a.id {EQUALS} b.id) AND a.time = b.time + interval '1s'", seconds=30)
conclude(status != 200 or f'"n":{METERS - CONTROL}}}' not in text, f"the join got {status} {text}")
