# `restore --db` left out retention policies

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_restore_db_leaves_out_retention_policies.py` shows it.

**How it showed.** A database whose rows were in its default policy came back empty, with status 0.

**Cause.** The command took a client's view of one database, and copied what that showed.

**Fix.** It walks the catalog's state of the whole family. Each policy gets a copy under the new name, and the default is set last. All names are
checked before any is created. What no request can write is worked out first, and needs `--accept-loss`, after which the status is still 1. A database
`db/autogen` from 0.3.0 is such a case, since that name now means `db`.

**Cost.** The names of the policies must be free too.

**Tests.** The scripts of the family, with and without `--control`, and `tests/cluster/backups.rs`.

Rows still travel as line protocol, since that is the only way into a cluster, and it is exact for every type.
