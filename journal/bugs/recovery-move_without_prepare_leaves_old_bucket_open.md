# After a move without `--prepare`, a node left acknowledged rows behind

- **Found by** an independent tester, a model.
- **How it showed:** a node ran once more on the old store, and then joined the new one with 10 of 20 rows.
- **Cause:** a restore's mark excused any log that lacked the entry in a node's folder.
- **Fix:** the folder also notes which bucket the entry is from. The mark excuses only that one, whose rows are gone in any case. On another, the node exits, and says to bring the
  newer state or to delete its note. A write adds no entry, so a node also notes its own departure. That shows a backup from before the stop.
- **Considered:** refusing on every bucket. Each restore in place, as under `up`, would have needed a further step, and could have saved nothing. Comparing the entry's time with the restore's
  would rest on clocks, and miss a node that ran before the restore.
- **Limits:** a new store under the old name and address looks like a restore in place. A folder that only 0.8.1 has written names no bucket. Empty folders know nothing.
- **Cost:** a second small file. After a disaster, nodes that keep their folders and get another store exit until `last-entry` is deleted. The manual already asked for empty folders.
- **Tests:** the script, and `a_bucket_that_went_back_behind_a_bookmark_is_refused_unless_it_was_restored`.
