"""A volume that is put back exits as replaced after an `--accept-loss` that dropped nothing.

Kind: other
Promise: S5
Takes: rare faults
Shows: always
Trigger: Processes 1 and 2 start together without their volumes, with --accept-loss, while process 0 runs and has everything. Then the volume of
    process 2 is put back. In the control they start without their volumes in turn, which needs no flag.
Expected: "Its own disk takes it back if its neighbours are running, no seat has passed, and no accepted loss has dropped anything that it holds."
Got: It exits with "another process has taken --index 2". No object is lost. 0.8.0 takes no such disk back.
Cause: crates/store/src/peer/joining.rs, `may_return`, compares the seatings with their versions, and every loss of the root group raises that.
Siblings: None known.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import soon, start_all, store, until_ready

with store("---") as processes:
    first, second, third = processes.all
    first.save("catalog/key", b"value")
    for batch in [[second], [third]] if CONTROL else [[second, third]]:
        for process in batch:
            process.stop(signal.SIGTERM)
            process.dir.rename(process.dir.with_suffix(".volume"))
        start_all(batch, *([] if CONTROL else ["--accept-loss"]))
    until_ready(processes.all)
    first.save("data/1/key", b"value")
    time.sleep(1)
    third.stop(signal.SIGTERM)
    third.wipe()
    third.dir.with_suffix(".volume").rename(third.dir)
    third.start()
    soon(lambda: third.ready() or not third.alive(), 15)
    is_ready, said = third.ready(), third.why() if third.alive() else third.log.read_text().splitlines()[-1]
conclude(not is_ready, f"the process says: {said}")
