# An unreadable file of a backup stopped its restore

- **Found by** the author of the fix that caused it, by reading.
- **How it showed:** `restore --accept-loss` left the bucket closed. It was never released.
- **Cause:** a restore reads the manifests again [for its landmarks](admitted-restored_bucket_has_no_landmarks.md), and failed with that.
- **Fix:** it says so, and does without them.
- **Cost:** none.
- **Test:** `tests/bugs/recovery/bug_unreadable_file_of_backup_stops_restore.py`.
