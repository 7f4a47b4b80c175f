"""`extract(second FROM a - b)` drops the fraction, so a gap of 0.75 s is 0, and a difference's parts do not add up to it.

Kind: wrong
Promise: the difference of two times has parts, as in PostgreSQL (docs/use/sql.md, CHANGELOG.md)
Takes: plain use
Shows: every run. 0.8.0 has it too
Trigger: two readings that are 0.75 s apart. The control has them 2 s apart.
Cause: `date_part` gives an integer for every unit but `epoch`, and `parts_of_duration` (crates/sql/src/mend/times.rs) keeps that.
Siblings: the seconds of a time, and of an interval.
"""

from cluster import up
from finding import CONTROL, conclude

START, GAP = 1_740_787_200 * 10**9, 2 if CONTROL else 0.75

with up("--nodes", "1", "--store-nodes", "1", "--", "--memory", "512MiB") as cluster:
    assert cluster.write("plant", f"meter kw=1 {START}\nmeter kw=2 {START + int(GAP * 10**9)}") == 204
    status, rows = cluster.query("plant", "SELECT extract(second FROM max(time) - min(time)) AS gap FROM meter")
assert status == 200, rows
conclude(rows != [{"gap": GAP}], f"{rows} for {GAP}")
