# `backup` deletes the files under move/current/ of a folder that it then refuses

- **Found by** an independent tester of the fixes to backups and two sites. It shows always. 0.8.0 does not have it.
- **It shows** so: The place is no backup, and has such a subfolder.
- **Cause.** `note_attempt` in crates/backup/src/moving.rs clears that subfolder before anything has checked the place.
- **Fix.** Only the files of the restores that the place lists as prepared are removed.
- **Cost.** None.
- **Test.** `tests/bugs/backup/bug_refused_backup_deletes_files_of_a_stranger.py`.
