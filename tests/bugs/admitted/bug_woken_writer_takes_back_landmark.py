"""A paused writer that wakes puts its landmark over its successor's, so the loss of the stream's last slot passes unnoticed again.

Kind: loss
Promise: W34; O8; such a loss goes unnoticed only "if its writer crashed within 0.75 s" (docs/operate/damage.md)
Takes: a pause, and a crash and one lost object before the stream's next write
Trigger: A writer is paused just after two writes. The other node takes the stream over, saves two rows and names them. The first wakes, both are killed 3 s
    after the last write, and its slot is lost. In the control the pause comes 2 s later, when no put is due.
Cause: `keep` in crates/stream/src/slot/landmark.rs puts without a condition, under one key for all generations. `end` passes over a former generation's word,
    and the new writer puts nothing until it has more rows.
Releases: 0.8.0 has no landmarks, and loses the row too.
Siblings: lost_slots_pass_for_the_end_of_their_stream. By reading, a put that is delayed on its way does the same.
"""

import signal
import time

from finding import CONTROL, conclude
from network import besides, save
from rig import command, count, kill, main_bucket, need, small, starts

# Either node may be the stream's writer.
for number in (1, 0) if CONTROL else (1, 0, 1, 0, 1, 0):
    with small("--grace", "0s", "--threads", "2", nodes=2) as cluster:
        bucket, paused = main_bucket(cluster), cluster.nodes[number]
        save(cluster, cluster.nodes[0], "plant", "t v=0i 0")
        time.sleep(3)
        for n in (1, 2):
            save(cluster, paused, "plant", f"t v={n}i {n}")
        time.sleep(2 if CONTROL else 0)
        paused.send(signal.SIGSTOP)
        for n in (3, 4):
            save(cluster, besides(cluster, paused), "plant", f"t v={n}i {n}")
        last = bucket.slots()[-1]
        time.sleep(1.5)
        paused.send(signal.SIGCONT)
        time.sleep(1.5)
        kill(cluster)
        bucket.delete(last)
        verified = command(cluster, "verify").returncode
        need(starts(cluster), "a start")
        rows = count(cluster, "plant", seconds=3)
        if rows not in (None, 5):
            break
conclude(rows not in (None, 5), f"a query gives {rows} of 5 rows, and verify exits with {verified}")
