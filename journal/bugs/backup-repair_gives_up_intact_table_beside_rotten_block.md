# A repair gave up an intact table beside a rotten block

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_gives_up_intact_table_beside_rotten_block.py` shows
it.

**How it showed.** One block rotted in the bundled store, and both tables of the segment were given up.

**Cause.** The object was asked for whole, which the store refuses for one bad block.

**Fix.** It is read by ranges, which are halved until they come or are 4 KiB long. See [the
design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** Some hundreds of gets for each rotten block.

**Tests.** The script, with and without `--control`.

**What failed first.** Ranges were tried only after an empty answer. But the store gives that only for a get that begins in the rotten block, and
breaks off one that comes to it later. The object counted as withheld, and the script failed.
