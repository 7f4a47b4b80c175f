# `restore --db` refused the backup of a superseded site

- **Found by** an independent tester of the standby.
- **How it showed:** it called the sound primary superseded.
- **Cause:** the node that runs on the backup found the site closed.
- **Fix:** its bucket gets a restore's note, so it does without the other sites.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_restore_db_refuses_backup_of_superseded_site.py`.
