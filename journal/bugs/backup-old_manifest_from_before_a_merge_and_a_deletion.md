# A repair brought deleted rows back without a word

Script: `tests/bugs/backup/bug_old_manifest_from_before_a_merge_and_a_deletion.py`, which is the test. Found by an independent test of the operator's tools.

**How it showed.** Under a manifest from before a merge and a deletion, the repair took both inputs from the backup and called the bucket sound. The deleted rows showed.

**Cause.** [The search for a rewrite](backup-old_manifest_from_before_a_rewrite.md) looked only at the missing segment's own rank, and a merge has the rank of one input.

**Fix.** It looks at every rank that the manifest lists. If a possible rewrite has another rank, the backup's copy goes in only with `--accept-loss`, and the repair says that deleted
rows may show.

**Not built.** Listing the rewrite in place of all the inputs, which would keep the rows deleted. Nothing says which segments were its inputs, and a wrong guess loses rows that the backup has.

**Limits.** With consent the deleted rows did show, [until 0.8.1](admitted-repair_shows_deleted_rows_of_a_merge_without_a_past.md).
