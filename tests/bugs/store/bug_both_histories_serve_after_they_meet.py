"""When two histories meet, both go on serving if two of the processes that accepted the loss had been retired.

Kind: wrong
Promise: S1, docs/operate/store.md ("A side that hears two or more processes of the other answers 503")
Takes: rare faults
Shows: always
Trigger: Processes 0 and 1 are retired into a second ring. That is paused, and the first ring accepts a loss on a copy from before the growth. The second
    ring wakes, and all can reach each other. The control retires nobody.
Expected: The first ring, which three processes of another history greet, answers 503 until the operator has chosen.
Got: Only process 2 stops. Processes 0 and 1 stay ready, as do 3, 4 and 5. A put that must create its key wins on each side.
Cause: crates/store/src/peer/forks.rs counts rivals in each process alone, and process 2 does not tell its side. The second ring does not greet
    retired processes, and those do not know of it, so they are a majority that hears no rival.
Siblings: None known. Under 0.8.0 the second ring gives up its history instead.
"""

import signal
import time

from finding import CONTROL, conclude
from fork import fork
from rig import need, soon, store

with store("---") as processes:
    fork(processes, retires=not CONTROL, pauses=True)
    need(soon(lambda: processes[0].gauges("leader").get(0), 30), "process 0 does not lead the root group")
    for process in processes.rings[1]:
        process.send(signal.SIGCONT)
    time.sleep(10)
    sides = [processes[1], processes[3]]
    puts = [side.put("catalog/entry", b"by %d" % side.index, {"if-none-match": "*"}) for side in sides]
    gets, ready = [side.get("catalog/entry") for side in sides], [process.index for process in processes.all if process.ready()]
conclude(puts == [200, 200], f"processes {ready} are ready; two creations of one key get {puts}, and gets of it {gets}")
