# A repair left a stream's last slot in the backup

Script: `tests/bugs/backup/bug_repair_leaves_last_slot_in_backup.py`. Found by an independent test of the fixes to backups, during this round.

**How it showed.** `backup` warned that the bucket had lost an object, which `repair --backup` would put back. The repair said "sound"
without it, and 100 of 200 rows went when the node started.

**Cause.** A backup was asked only for what a check of the bucket had found missing, and nothing in the bucket names a stream's last slot.

**Fix.** A repair creates the slots that a backup of the same history has past the end of each stream. It never replaces a seal.

**Tests.** The script, with and without `--control`.

**What is left.** After a node has sealed the stream at that key, the slot is not taken. The last objects of an owner's WAL, at the level of
0.3.0, are not looked for either.
