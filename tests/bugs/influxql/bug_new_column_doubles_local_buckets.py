"""A `GROUP BY time` query with `tz()` counts the rows from before 2012 twice when a new column arrives while it runs.

Kind: wrong
Promise: P1, Q1, Q2, Q19
Takes: plain use
Shows: always
Trigger: a table has 50,000 rows of 2008 and of 2025. Daily counts and sums in a zone are asked for again and again, while lines with new fields
    are written to another series. The control writes as many lines, to a field that exists from the start.
Expected: a count of 50,000 on each of the two days, every time. A few errors will do while the schema keeps changing.
Got: 100,000 for the day of 2008 in 65 of 158 and 86 of 161 answers. The query must have no lower bound, or one before 2012.
Cause: crates/influxql/src/run/calls.rs:158 and run/partial.rs:125. With a zone, the range is read in two scans, split at 2012 (time.rs:193).
    If the second meets a newer schema, `read_calls` begins again with the first, whose points are already in `calls`.
Siblings: any change of the table's schema does it once a plain write follows: an edited description gave 71 of 296. Plain writes alone gave 0 of 63,814.
    The other retries (run/plain.rs:110, show.rs:136) have added nothing when a scan is refused, or add to a set.
"""

import threading
import time

from finding import CONTROL, conclude
from rig import T0, same, started

YEAR_2008, ROWS, WRITES = 1_199_923_200, 50_000, 100
QUERY = "SELECT count(v), sum(v) FROM t WHERE time < '2025-07-01' GROUP BY time(1d) fill(none) tz('Europe/Oslo')"

with started(2) as rig:
    rig.write([f"t,id=a v=1,other=1 {start + second}" for start in (YEAR_2008, T0) for second in range(ROWS)])
    expected = rig.rows(QUERY)
    assert [row[1:] for row in expected] == [[ROWS, ROWS]] * 2, expected
    written = []

    def write() -> None:
        while len(written) < WRITES:
            rig.write(f"t,id=b {'other' if CONTROL else f'f{len(written)}'}=1 {T0}", node=len(written) % 2)
            written.append(1)
            time.sleep(0.05)

    writer, answers = threading.Thread(target=write), []
    writer.start()
    while writer.is_alive():
        answers.append(rig.rows(QUERY, node=len(answers) % 2))
    assert len(written) == WRITES and len(answers) > 20, (len(written), len(answers))

refused = sum(isinstance(it, str) for it in answers)
wrong = [[row[1] for row in it] for it in answers if not isinstance(it, str) and not same(it, expected)]
conclude(
    bool(wrong) or refused > len(answers) // 4,
    f"of {len(answers)} answers beside {WRITES} writes, {len(wrong)} are wrong and {refused} refused; counts {wrong[:3]}",
)
