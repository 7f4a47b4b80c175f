"""`increase(kwh) FILTER (WHERE date_part('hour', time) < 8)` also counts the other hours, so the night's and the day's energy come to more than the whole.

Kind: wrong
Promise: docs/use/historian.md: a condition "on the calendar, such as `date_part('hour', time) < 8`, leaves those times out exactly, and so do ranges joined by `OR`."
Takes: plain use
Shows: always
Trigger: the condition on time is in the call's `FILTER`. The control has it in `WHERE`.
Expected: 24 kWh in three nights, or 400, which steps and states get.
Got: 55.
Cause: crates/sql/src/courses/rewrite.rs passes the filter on as one that picks points. Only `check_steps` refuses one that names the time.
"""

import rig
from rig import HOUR, START, Case

LINES = [f"m,id=a kwh={n},kw=1 {START + n * HOUR}" for n in range(72)]
DAYS = "time >= '2025-03-01' AND time < '2025-03-04'"
FORMS = {
    "nights": ("increase(kwh)", "date_part('hour', time) < 8"),
    "the nights' area": ("integral(kw, interval '1 hour')", "date_part('hour', time) < 8"),
    "the first day": ("increase(kwh)", "time < '2025-03-02'"),
}
CASES = [
    Case(name, f"SELECT {call} FILTER (WHERE {test}) FROM m WHERE {DAYS}", f"SELECT {call} FROM m WHERE {DAYS} AND {test}", [(24,)], may_refuse=True)
    for name, (call, test) in FORMS.items()
]

rig.judge(LINES, CASES)
