# A restored bucket believes in the past of a forgotten node

Script: `tests/bugs/recovery/bug_restored_bucket_believes_in_past_of_forgotten_node.py`. Found by an independent tester of the operator's tools.

The newest node had coordinated, and was retired before the backup. On the restored bucket, `restore --at` a time before the backup gave 0 of 100 rows,
and `undelete` succeeded and brought back none. 0.8.0 refuses both.

Cause: `cluster/inherited` has the highest incarnation of the roster (crates/shard/src/audit/history.rs, `last_run`). The entries of a forgotten node with a
higher one pass for made on the new bucket (crates/shard/src/past/janitor/begin.rs, `first_entry_here`).
