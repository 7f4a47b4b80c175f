"""`increase` by a label on the branches of a UNION gets 400 if each branch is one device with its own plausibility limit. 0.8.0 answers it rightly.

Kind: outage
Promise: only a label "that a field picks" counts as a field (docs/use/historian.md); an upgrade keeps what worked (docs/operate/upgrading.md)
Takes: plain use
Trigger: the branches have `id = 'a' AND kwh < 1000` and `id = 'b' AND kwh < 5000`. The control has one limit in both.
Cause: `labels_by_field` in crates/sql/src/courses/branches.rs does not look whether tags already keep the branches apart.
Siblings: `swaps_devices` takes `id IN ('a', 'b')` and `id IN ('b', 'a')` for different devices.
"""

from finding import CONTROL
from rig import START, one_node, report, save, send

BRANCH = "SELECT '{0}' AS label, time, kwh FROM t WHERE id = '{0}' AND kwh < {1}"
ROWS = f"{BRANCH.format('a', 1000)} UNION ALL {BRANCH.format('b', 1000 if CONTROL else 5000)}"
with one_node() as cluster:
    save(cluster, *(f"t,id={device} kwh={5 * n} {START + n}" for device in "ab" for n in range(9)))
    got = send(cluster, f"SELECT increase(kwh) AS x FROM ({ROWS}) WHERE time >= '2025-03-01' AND time < '2025-03-02' GROUP BY label", form="csv")
report({"rises": "" if got == (200, "x\n40.0\n40.0\n") else repr(got)})
