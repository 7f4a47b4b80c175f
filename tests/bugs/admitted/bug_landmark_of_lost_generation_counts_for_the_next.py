"""After 0.8.0 has repaired a lost end of the log, a stale landmark has nodes seal past slots that they never wrote, and queries fail.

Kind: outage
Promise: A bucket is "called sound" only if nothing is wrong (docs/operate/damage.md); a landmark is put after what it names, "so an old one is still true"
Takes: a lost end of the log, and the repair of the release before
Trigger: A node restarts, takes writes and is killed. The store loses the entries from that restart on, and 0.8.0 gives them up. This build's `verify` passes,
    and the node serves. It is restarted before any write. In the control 0.8.1 has repaired.
Cause: `end` in crates/stream/src/slot/landmark.rs knows a generation by its number alone, which is given out again. A writer does not replace the landmark
    before its first rows, and neither a start nor `verify` minds one of a generation that the catalog has not opened.
Releases: 0.8.0 alone serves, since it has no landmarks.
Siblings: By reading, the same for the landmark of a stream that the lost entries had opened.
"""

from finding import CONTROL, conclude
from rig import command, count, kill, must, need, starts
from stored import stored

with stored(f"{'0.8.1' if CONTROL else '0.8.0'}-repaired-lost-end") as (cluster, _):
    must(cluster, "verify")
    need(starts(cluster) and count(cluster, "plant") == 10, "the earlier rows")
    kill(cluster)
    need(starts(cluster), "another restart")
    rows, verified = count(cluster, "plant"), command(cluster, "verify").returncode
conclude(rows != 10, f"after a second start on the sound bucket, a query gives {rows} of 10 rows, and verify exits with {verified}")
