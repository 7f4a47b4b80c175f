# Sweeps listed too often

- **Found by** a developer, in the figures of the main benchmark. It was never released.
- **Cause:** [an earlier fix](recovery-sweep_marks_expired_segment_as_lost.md) listed a shard's folder before and after its markers, in every sweep and in every look for lost segments.
- **Fix:** a look for losses needs no markers. A sweep lists them only if the folder has unlisted segments, and the folder again only if one of those has none.
- **Measured** once each, by a proxy before MinIO, on 3 nodes with 20 databases. A flush of all nodes made 40 such listings on 0.8.0, 60 before this, and 20 with it. The benchmark was not run again.
- **Left:** each claim of a shard makes two listings where 0.8.0 made one, since [only the kept versions show some old manifests](admitted-old_manifest_of_copy_shows_erased_rows.md).
  Each of the coordinator's patrols also lists the landmarks.
- **Test:** none counts the listings.
