# A bucket that an older command has restored believes in its past

Script: `tests/bugs/recovery/bug_bucket_restored_by_older_command_believes_in_its_past.py`. Found by an independent tester of the operator's tools.

The `restore` of 0.7.0 copied a backup at level 94. Then `restore --at` a time before the backup gave 0 of 100 rows, and `undelete` succeeded and brought back none.
Nodes of 0.8.0 refuse both.

Cause: The horizon moves only if `cluster/inherited` is there (crates/shard/src/past/janitor/begin.rs, `first_entry_here`), and that command does not put it.
