# A repair mixed in another history

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_mixes_in_another_history.py` shows it.

**How it showed.** A hole in the log was filled from a backup of an abandoned history, and the right backup could then not mend it.

**Cause.** Only the cluster's ID was compared.

**Fix.** An entry is taken only if the bucket's next one follows it, and one that 0.5.0 has mixed in is replaced. A slot of a forked backup is taken
only if the entry of its stamp is shared. See [the design](backup-repair_takes_outage_of_backup_for_no_copy.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
