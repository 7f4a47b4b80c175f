"""An interval without a unit is seconds as `interval '600'`, but months in a window's frame, in a cast and as the width of `date_bin`.

Kind: wrong
Promise: Q9, Q1
Takes: plain use
Shows: always
Trigger: "the last ten minutes" is written `RANGE interval '600' PRECEDING`, `RANGE 600 PRECEDING`, `'600'::interval` or `date_bin('600', time)`.
    The control writes `'600 seconds'`.
Expected: ten minutes, as `interval '600'` means everywhere else, or a refusal.
Got: fifty years, so a moving sum is a running one, a range takes every row, and there is one bucket.
Cause: DataFusion's planner adds "seconds" only to an `INTERVAL` expression. A frame's bound and a cast go to Arrow's parser, whose default unit is
    the month. `offset` in crates/sql/src/mend/windows.rs passes a bare number on, whatever the type of the key.
Siblings: a bare number over a date is months too, where `date - 6` is days.
"""

from rig import HOUR, START, Case, judge

WINDOW = "SELECT sum(v) OVER (ORDER BY time RANGE {} PRECEDING) FROM t"
RECENT = "SELECT count(*) FROM t WHERE time > timestamp '2025-03-01T02:00:00' - {}::interval"
BUCKETS = "SELECT sum(v) FROM t GROUP BY date_bin({}, time)"
EACH = [(1,), (2,), (4,)]
SAID = "'600 seconds'"

judge(
    [f"t,id=a v={2**hour} {START + hour * HOUR}" for hour in range(3)],
    [
        Case("interval in a frame", WINDOW.format("interval '600'"), WINDOW.format(f"interval {SAID}"), EACH, may_refuse=True),
        Case("number in a frame", WINDOW.format(600), WINDOW.format(f"interval {SAID}"), EACH, may_refuse=True),
        Case("cast", RECENT.format("'600'"), RECENT.format(SAID), [(1,)], may_refuse=True),
        Case("width", BUCKETS.format("'600'"), BUCKETS.format(SAID), EACH, may_refuse=True),
    ],
)
