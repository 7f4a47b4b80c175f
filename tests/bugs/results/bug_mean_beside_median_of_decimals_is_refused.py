"""`SELECT avg(price), median(price)` of a `DECIMAL` column gets 400 with "duplicate unqualified field name __call_1".

Kind: other
Promise: N1, Q13
Takes: plain use
Shows: always.
Trigger: a summary of prices has a mean and an exact percentile. The control asks for each by itself.
Expected: both figures.
Cause: crates/sql/src/mend/mod.rs, `Calls::add`, numbers its names from 0 in each pass of `replace_calls`. A second pass over one aggregate
    gives a name that the first has given.
Fix: take a name that the node does not have yet.
Siblings: `percentile_cont` in place of `median`; `avg(DISTINCT price)`.
"""

import json

from finding import CONTROL, conclude
from results_rig import one_node, rows, send

FIGURES = ["avg(price) AS mean", "median(price) AS middle"]
with one_node() as cluster:
    assert cluster.write("plant", "other v=1 1") == 204
    rows(cluster, "CREATE TABLE tariff (id TEXT PRIMARY KEY, price DECIMAL(10, 2))")
    rows(cluster, "INSERT INTO tariff VALUES ('a', 1), ('b', 2), ('c', 6)")
    answers = [send(cluster, f"SELECT {items} FROM tariff") for items in (FIGURES if CONTROL else [", ".join(FIGURES)])]
given = {name: float(value) for status, body in answers if status == 200 for name, value in json.loads(body)[0].items()}
conclude(given != {"mean": 3, "middle": 2}, f"answered {answers}")
