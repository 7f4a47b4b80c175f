"""`extract(day FROM coalesce(b - a, interval '0'))` is 0 for a stop of 55 hours, where it is 2 without the default, so long stops are missed.

Kind: wrong
Promise: the difference of two times has days, hours below 24 and so on (docs/use/sql.md)
Takes: plain use
Shows: every time, in 0.8.0 too
Trigger: the difference meets an interval, in `coalesce`, `greatest`, `CASE`, a union or a sum. The control takes the difference alone.
Cause: Coercion casts the duration to an interval of 0 days and 55 hours. `parts_of_duration` (crates/sql/src/mend/times.rs) carries
hours into days only for an argument that is still a duration.
Siblings: `extract(hour FROM …)` gives 55 for 7.
"""

from finding import CONTROL
from rig import DB, connect, may_be_refused, plant, report

SPAN = "(max(time) - min(time))"
SPANS = [
    f"coalesce({SPAN}, interval '0 seconds')",
    f"greatest({SPAN}, interval '1 hour')",
    f"CASE WHEN count(*) > 1 THEN {SPAN} ELSE interval '0 seconds' END",
    f"{SPAN} + interval '10 minutes'",
]

faults = []
with plant() as cluster, connect(cluster) as link:
    assert cluster.write(DB, "\n".join(f"t kw=0 {1_740_787_200 + 3600 * hour}000000000" for hour in (0, 55))) == 204
    for span in [SPAN] if CONTROL else SPANS:
        with may_be_refused():
            got = link.execute(f"SELECT extract(day FROM {span}) AS d, extract(hour FROM {span}) AS h FROM t").fetchone()
            if got != (2, 7):
                faults.append(f"{span} has {got[0]} days and {got[1]} hours")
report(faults, "55 hours are 2 days and 7 hours")
