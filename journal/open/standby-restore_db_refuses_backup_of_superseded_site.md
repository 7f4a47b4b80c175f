# A database cannot be restored from a superseded site's backup

Script: `tests/bugs/standby/bug_restore_db_refuses_backup_of_superseded_site.py`. Found by the tester of the operator's tools.

## How it showed

`restore --db` cannot read the backup that `rejoin` tells an operator to take of a superseded site, and says that the sound primary is superseded. It was found
by reading.

The old site is backed up after it has heard of the promotion. In the control, just before.

## Cause

The node that runs on the backup finds the site closed, and so refuses to drop the other databases (src/backup/family.rs:54). A whole restore opens it by
`SiteChange::Detach`, but only in a bucket that has the restore's note (crates/standby/src/primary/mod.rs:46), which src/backup/sandbox.rs does not give it.
