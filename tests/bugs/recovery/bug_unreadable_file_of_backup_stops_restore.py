"""`restore --accept-loss` does not open the bucket if the backup's disk fails the read of a manifest.

Kind: outage
Promise: O4; with `--accept-loss` a restore does without the objects that it cannot copy
Takes: one file of the backup that cannot be read
Trigger: A folder stands in the place of one of two manifests, so that its read fails. In the control the backup is whole.
Cause: The restore reads the backup's manifests again for its landmarks, and failed with that.
Releases: None has it.
"""

from finding import CONTROL, conclude
from rig import base, command, count, flush, folder, main_bucket, must, put_rows, said, small, start_on_empty_folders

with small("--grace", "0s") as cluster, folder() as place:
    for database in ("plant", "other"):
        put_rows(cluster, database, 0, 10)
    flush(cluster)
    base.stop(cluster)
    must(cluster, "backup", place)
    bucket = main_bucket(cluster)
    if not CONTROL:
        manifest = place / "objects" / bucket.manifests()[-1]
        manifest.unlink()
        manifest.mkdir()
    bucket.delete(*bucket.keys())
    restored = command(cluster, "restore", place, "--accept-loss")
    if "catalog/log/restoring" in bucket.keys("catalog/log/"):
        conclude(True, f"the bucket stays closed: {said(restored)}")
    start_on_empty_folders(cluster)
    rows = count(cluster, "plant")
conclude(rows != 10, f"the database that is whole has {rows} of 10 rows")
