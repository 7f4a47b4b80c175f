# A restored bucket had no landmarks

- **Found by** an independent tester, a model.
- **How it showed:** a restored or moved bucket that lost a stream's last slot before the first start answered without its rows. So does 0.8.0.
- **Cause:** a backup leaves the landmarks out, and a restore put no new ones.
- **Fix:** before it opens the bucket, a restore names the backup's last entry and the end of each of its streams. It does not if the backup's catalog is damaged or of a later release.
- **Cost:** a restore reads the backup's catalog and manifests once more.
- **Test:** `tests/bugs/admitted/bug_restored_bucket_has_no_landmarks.py`.
