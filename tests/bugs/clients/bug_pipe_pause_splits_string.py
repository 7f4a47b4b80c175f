"""If a pipe pauses inside a good string of several lines, `windlass write` refuses the line and saves some of its text as points.

Kind: loss
Promise: C7, W15
Takes: plain use
Shows: always; 0.5.0 holds
Trigger: the string holds the line `exit code=1`, and the rest of it comes 5 s later, as from a program that fills the pipe a buffer at a
    time or over a link that stalls. The control does not pause.
Expected: one point with the whole string, and exit 0.
Got: exit 1. The point is lost, and a table `exit` is made with a point that nobody wrote.
Cause: src/client/write/lines.rs, `give_up_on_quote` runs after 2 s, also while the input stands in the middle of a line, and
    `has_later_point` takes any `word name=1` for a point.
"""

import time

from finding import CONTROL, conclude
from rig import at, one_node, piped, rows_of

TEXT = "job failed\nexit code=1\nsee the log"
LINE = f't msg="{TEXT}" 1740823200\n'
CUT = LINE.index("the log")

with one_node() as cluster:
    child = piped(cluster, "--db", "d")
    child.stdin.write(LINE[:CUT])
    child.stdin.flush()
    time.sleep(0 if CONTROL else 5)
    print(child.communicate(LINE[CUT:], timeout=60)[0])
    saved, invented = rows_of(cluster, "d"), rows_of(cluster, "d", "exit")
conclude(saved != [at("2025-03-01T10:00:00", msg=TEXT)] or bool(invented), f"exit {child.returncode}, saved {saved}, invented {invented}")
