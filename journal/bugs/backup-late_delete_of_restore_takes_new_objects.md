# Late delete of a restore takes new objects

- **Found by** a developer, by reading.
- **How it showed:** an older backup was restored over an unfinished restore of a newer one. The delete of what only that had landed after the cluster had started, and took its entries and slots.
- **Cause:** a delete has no condition, and is sent again while the first is in doubt. The restored cluster cannot pass over those keys, since its catalog is the backup's.
- **Fix:** `Bucket::delete_for_reuse` puts an empty note before each attempt, and has that very request delete it. A note that is left means that the request may yet land, also after a crash. The restore then refuses to go on until the note is gone, or is 15 minutes old, after which S3 refuses the request's signature. The runs of a move delete only garbage, and do not wait.
- **Also:** the script showed that the landmarks of the unfinished restore stayed, so that no node started. They are now deleted too.
- **Cost:** one put for each thousand such keys. If such a delete is lost, the operator waits 15 minutes or takes an empty bucket. The bundled store does not check a request's age, so there the bound is an assumption.
- **Test:** `tests/bugs/backup/bug_late_delete_of_restore_takes_new_objects.py`.
