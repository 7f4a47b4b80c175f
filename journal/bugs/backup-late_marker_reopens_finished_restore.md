# A late marker reopened a finished restore

Found by an independent test of restores, during this round. `tests/bugs/backup/bug_late_marker_reopens_finished_restore.py` shows it.

**How it showed.** A held-up put of the marker landed after nodes had served. They asked for another restore, which erased the newer rows.

**Cause.** The marker was taken as proof that the bucket had never been served.

**Fix.** A restore has a random name, in its marker and at the end in `cluster/restored`. A marker with the name of a finished restore means nothing:
nodes and backups pass over it, and a restore deletes it and changes nothing else. `--prepare` refuses a bucket that is already open.

**Cost.** Two gets, while a marker is there. Nodes of 0.5.0 still exit until the restore is run again.

**Tests.** The script, with and without `--control`.

**Rejected.** A conditional put does not help, since the key is absent again at the end.
