# An exported bucket name stopped commands that open no bucket

Script: `tests/bugs/backup/bug_stray_store_variable_stops_restore_db.py`. Found by an independent test of the fixes to backups, after this round's first fixes.

**How it showed.** With `WINDLASS_STORE_BUCKET` exported, `verify --backup FOLDER` and `restore FOLDER --db` demanded `--store`. 0.5.0 ran
both.

**Cause.** The fix for `store_bucket_flag_is_ignored` put the rule in the parser, which does not know whether the command will open a
bucket.

**Fix.** The parser only notes that the flag was given. The refusal comes when the local cluster's bucket would be used in its place.

**Tests.** The script, with and without `--control`, and `bug_store_bucket_flag_is_ignored.py`.
