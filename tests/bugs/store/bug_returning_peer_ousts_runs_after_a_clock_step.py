"""A peer that comes back from a cut makes both other processes exit as copies, if they have restarted meanwhile with their clocks set back.

Kind: outage
Promise: S2, S21
Takes: rare faults
Shows: always
Trigger: Processes 0 and 1 start with clocks five minutes ahead. Process 2 is cut off. The two restart with true clocks, are trusted, and serve.
    The cut heals. The control has true clocks throughout.
Expected: Process 2 catches up. No disk was ever copied, and the store "does not depend on a clock".
Got: Both processes that were serving exit with "another process has taken --index, on a copy of this disk", and every key gets 503 until they are started again.
Cause: crates/store/src/group/runs.rs, `begin_to_claim`, numbers a run by the wall clock if no replica within reach remembers its forerunner. Process 2
    then prefers the dead runs, and `meet` in meeting.rs halts the living.
Siblings: None known.
"""

import time

from finding import CONTROL, conclude
from rig import need, soon, start_all, store, until_ready

with store() as processes:
    *pair, away = processes.add("---")
    for process in pair:
        process.clock_ahead = 0 if CONTROL else 300
    start_all(processes.all)
    away.save("catalog/key", b"old")
    time.sleep(1)
    for process in pair:
        processes.cut(process, away)
    for process in pair:
        process.stop()
    for process in pair:
        process.clock_ahead = 0
        process.start()
    for process in pair:
        need(soon(lambda it=process: (done := it.command("trust", str(it.index))) and done.returncode == 0, 20), "the disk is not trusted")
    until_ready(pair)
    pair[0].save("catalog/key", b"new")
    processes.heal()
    soon(lambda: not any(process.alive() for process in pair), 10)
    exited = [process.log.read_text().splitlines()[-1] for process in pair if not process.alive()]
    status = away.get("catalog/key")[0]
conclude(bool(exited), f"a get has {status}; exited with: {exited}")
