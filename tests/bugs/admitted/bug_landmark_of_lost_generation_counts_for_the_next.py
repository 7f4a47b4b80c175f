"""After 0.8.0 has repaired a lost end of the log, a stale landmark has nodes seal past slots that they never wrote, and queries fail.

Kind: outage
Promise: A bucket is "called sound" only if nothing is wrong (docs/damage.md); a landmark is put after what it names, "so an old one is still true"
Takes: a lost end of the log, and the repair of the release before
Trigger: A node restarts, takes writes and is killed. The store loses the entries from that restart on, and 0.8.0 gives them up. This build's `verify` passes,
    and the node serves. It is restarted before any write. In the control this build repairs.
Cause: `end` in crates/stream/src/slot/landmark.rs knows a generation by its number alone, which is given out again. A writer does not replace the landmark
    before its first rows, and neither a start nor `verify` minds one of a generation that the catalog has not opened.
Releases: 0.8.0 alone serves, since it has no landmarks.
Siblings: By reading, the same for the landmark of a stream that the lost entries had opened.
"""

import os
import subprocess
import time

from finding import CONTROL, conclude
from rig import command, count, flush, kill, let_the_wal_go, main_bucket, must, need, put_rows, small, starts

with small("--grace", "0s") as cluster:
    bucket = main_bucket(cluster)
    put_rows(cluster, "plant", 0, 10)
    flush(cluster)
    let_the_wal_go(cluster)
    time.sleep(2)
    kept = bucket.keys("catalog/log/")[-1]
    kill(cluster)
    need(starts(cluster), "a restart")
    for number in range(10, 30):
        put_rows(cluster, "plant", number, 1)
    time.sleep(2)
    kill(cluster)
    cluster.nodes[0].wipe()
    bucket.delete(*[key for key in bucket.keys("catalog/log/") if key > kept])
    subprocess.run([cluster.binary if CONTROL else os.environ["WINDLASS_0_8_BINARY"], "repair", "--accept-loss"], cwd=cluster.folder, check=True)
    must(cluster, "verify")
    need(starts(cluster) and count(cluster, "plant") == 10, "the earlier rows")
    kill(cluster)
    need(starts(cluster), "another restart")
    rows, verified = count(cluster, "plant"), command(cluster, "verify").returncode
conclude(rows != 10, f"after a second start on the sound bucket, a query gives {rows} of 10 rows, and verify exits with {verified}")
