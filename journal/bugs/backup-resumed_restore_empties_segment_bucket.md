# A second restore emptied the segment store

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_resumed_restore_empties_segment_bucket.py` shows it.

**How it showed.** A bucket with another backup was accepted as `--segment-store`, and the next run deleted it all.

**Cause.** The first run did not list that bucket, and the second deleted whatever the backup lacked.

**Fix.** A segment store must be empty before it is paired. The marker names every key before it is put, and a run refuses a bucket that has any
other.

**Cost.** The marker has its full size from the start.

**Tests.** The script, with and without `--control`.
