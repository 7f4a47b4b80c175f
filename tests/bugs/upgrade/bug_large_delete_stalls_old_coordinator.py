"""During a roll, `DELETE WHERE time < …` over 3,000 measurements through a new node freezes a coordinator of the earlier release.

Kind: outage
Promise: W9, P5, B7
Takes: plain use
Shows: always
Trigger: The coordinator runs 0.6.0 and another node the new release, which gets the statement. In the control it names one measurement.
Expected: The rows are erased, and the coordinator goes on answering.
Got: It does not answer `/health` for many seconds.
Cause: crates/influxql/src/erase/mod.rs sends all the tables in one intent, whose draft an older coordinator begins again for each of them.
"""

import threading
import time

from finding import CONTROL, conclude
from rig import NEW, OLD, need, up, within

LONGEST_SILENCE = 3

with up(OLD, nodes=2) as rig:
    need(rig.run("upgrade", "hold", binary=OLD).returncode == 0, "no hold")
    need(rig.write("node2", "plant", "\n".join(f"t{table},id=a kw=1 1" for table in range(3000))) == 204, "the rows were not saved")
    rig.restart("node1", OLD)
    rig.restart("node2", NEW)
    need(within(20, lambda: rig.view()["coordinator"] == "node1"), "node1 does not coordinate")
    done, waits = threading.Event(), [0.0]

    def watch() -> None:
        while not done.wait(0.05):
            began = time.monotonic()
            try:
                rig.ask("node1", "/health")
            finally:
                waits.append(time.monotonic() - began)

    watcher = threading.Thread(target=watch, daemon=True)
    watcher.start()
    status, _ = rig.ask("node2", "/query?db=plant&q=DELETE+" + ("FROM+t2999+" if CONTROL else "") + "WHERE+time%3C2000000000", "POST")
    done.set()
    watcher.join()
    left = rig.query("node2", "plant", "SELECT count(kw) AS n FROM t2999")

conclude(
    max(waits) > LONGEST_SILENCE or left != (200, [{"n": 0}]),
    f"the statement got {status}; /health took up to {max(waits):.1f} s, and the last table gives {left}",
)
