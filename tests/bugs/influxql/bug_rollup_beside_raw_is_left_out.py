"""`FROM t, ten.t` silently reads only the source that is named first, so the history that only the rollup has is missing.

Kind: wrong
Promise: Q1, Q19, Q24
Takes: plain use
Shows: always
Trigger: a device's raw rows have expired, and a panel reads the raw table and its rollup together, as it read two policies in InfluxDB 1.
    The control names the rollup first.
Expected: both devices, whatever the order of the sources, or a refusal.
Got: only the device that still has raw rows, with status 200. Of two rollups, likewise only the first is read.
Cause: crates/influxql/src/plan/mod.rs drops repeated sources by `Table::identity` (read/mod.rs), which is the name and the database, without the rollup.
Siblings: none seen.
"""

import time

from finding import CONTROL, conclude
from rig import DB, started

NOW, DAY = int(time.time()), 86_400

wrong = []
with started() as rig:
    rig.write([f"t,id=retired v=1 {NOW - 10 * DAY}", f"t,id=running v=2 {NOW - DAY}"])
    for words in (
        ("rollup", "create", "--db", DB, "ten", "--every", "10min"),
        ("rollup", "create", "--db", DB, "brief", "--every", "1min", "--retention", "5d"),
        ("database", "retain", DB, "5d", "--now"),
    ):
        done = rig.cluster.command(*words)
        assert done.returncode == 0, done
    for other in ("t", "brief.t"):
        statement = f"SELECT max(v) FROM {f'ten.t, {other}' if CONTROL else f'{other}, ten.t'} GROUP BY id"
        answer = rig.ask(statement)
        print(statement, "->", answer)
        if isinstance(answer, str):
            assert "rollup" in answer, answer
        elif [series["tags"]["id"] for series in answer] != ["retired", "running"]:
            wrong.append(statement)
conclude(bool(wrong), f"{len(wrong)} of 2 statements lack the retired device")
