# A move that goes on after `--reopen` closes nothing

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_move_after_reopen_leaves_old_bucket_open.py).

## How it showed

After `--reopen` for a cluster that was merely down, the move's last backup closes nothing and does not warn. Writes to the old store are then lost.

Between steps 1 and 2, a backup finds the cluster down and closes it. The operator runs `--reopen`, as backup.md says for that case, and later goes on with steps 2 and 3. The node is started once as it was, takes writes, and then joins the new store. In the control the cluster is not down in between.

0.8.0 has no `--reopen`, and never closes a bucket.

## Cause

`--reopen` also removes `moving` from the place (src/backup/mod.rs, `give_up_move`), while the new bucket stays prepared. The restore that finishes a prepared bucket does not ask whether the backup closed the old one (crates/backup/src/restore.rs).
