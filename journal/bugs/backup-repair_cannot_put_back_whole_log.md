# A repair could not put back the log's end

Found by an independent test of the operator's tools, during this round. `tests/bugs/backup/bug_repair_cannot_put_back_whole_log.py` shows it.

**How it showed.** With `catalog/log/` deleted, `repair --backup` put nothing back.

**Cause.** An entry counted as lost only if a later one was there, since a bucket may have been put back on purpose.

**Fix.** The checkpoint, manifests and slots are witnesses too. If one names an entry past the log's end, all the backup's entries are put back. The
checkpoint's hash shows that the backup is of that history. If one names an entry that is still missing, `verify` and `repair` say so, and
nothing is given up.

**Cost.** None.

**Tests.** The script, with and without `--control`.

**Still open.** With no entry and no checkpoint left, nothing shows which history the bucket is of, and the backup is refused. Entries past the last
witness are taken from the backup on trust.
