"""`greatest`, `least` and `nullif` take a date beside a time in a zone for UTC's midnight, though `>=` takes it for the zone's.

Kind: wrong
Promise: a date that is compared with a time in a zone is that zone's midnight (docs/use/sql.md)
Takes: plain use
Shows: every run. 0.8.0 has it too, but there the comparison agreed with them
Trigger: a reading at 00:30 in Oslo is clamped to the start of its own day, and moves to 01:00. The control gives the day as text.
Cause: `each_meeting` (crates/sql/src/mend/local_days.rs) passes over every function, and over values that are chosen.
Siblings: `coalesce` and the results of `CASE`.
"""

from cluster import up
from finding import CONTROL, conclude

LOCAL, DAY = "tz(time, 'Europe/Oslo')", "'2025-03-01'" if CONTROL else "DATE '2025-03-01'"
TESTS = [f"{LOCAL} >= {DAY}", f"greatest({LOCAL}, {DAY}) = {LOCAL}", f"least({LOCAL}, {DAY}) < {LOCAL}"]

with up("--nodes", "1", "--store-nodes", "1", "--", "--memory", "512MiB") as cluster:
    assert cluster.write("plant", f"meter kw=1 {(1_740_787_200 - 1800) * 10**9}") == 204
    answers = {test: cluster.query("plant", f"SELECT {test} AS holds FROM meter") for test in TESTS}
wrong = [test for test, (status, rows) in answers.items() if (status == 200 or CONTROL) and rows != [{"holds": True}]]
conclude(bool(wrong), "false: " + "; ".join(wrong) if wrong else "all hold")
