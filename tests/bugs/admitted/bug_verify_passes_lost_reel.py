"""`verify` calls a bucket sound that has lost a reel or a kept manifest, though an undelete that is on offer can no longer be done.

Kind: wrong
Promise: O8, "What is missing is an error that names the object"
Takes: one lost or damaged object
Shows: always
Trigger: Rows are flushed, trimmed and partly deleted. In turn, a reel is lost, and a reel, a table of contents and a kept manifest are damaged. In the end all
    are given up. In the control nothing is lost.
Cause: crates/shard/src/audit/kept.rs followed only the markers of segments.
Siblings: verify_passes_lost_segment_of_the_past
"""

from finding import CONTROL, conclude
from rig import command, main_bucket, need, replaced_segment, said, small, stop

passed = []
with small("--grace", "0s", "--flush-interval", "1s") as cluster:
    bucket = main_bucket(cluster)
    replaced_segment(cluster)
    stop(cluster)
    reel, contents, version = (bucket.keys(f"past/{folder}")[0] for folder in ("1/rows/", "s1/", "1/version/"))
    for spoil, key in (bucket.delete, reel), (bucket.flip, reel), (bucket.flip, contents), (bucket.flip, version):
        copies = bucket.copies([key])
        if not CONTROL:
            spoil(key)
        checks = [command(cluster, "verify"), command(cluster, "repair")]
        need(not CONTROL or not any(it.returncode for it in checks), "a sound bucket")
        passed += [key] * (not CONTROL and not all(it.returncode and key in said(it) for it in checks))
        bucket.put_back(copies)
    if not CONTROL:
        bucket.delete(reel)
        bucket.flip(version)
    need(command(cluster, "repair", "--accept-loss").returncode == command(cluster, "verify").returncode == 0, "a repair that lifts the alarm")
conclude(bool(passed), f"these went unnoticed: {passed}")
