# A repair forgot the segments that the backup had

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_repair_forgets_segments_that_backup_has.py` shows it.

**How it showed.** A shard's folder was lost. `repair --backup` wrote an empty manifest and said "nothing lost".

**Cause.** A manifest was rebuilt from a listing, which cannot show what is missing, and only certain signs raised a doubt.

**Fix.** There are now two ways, and only the first needs no consent.

- `Copies::current_manifest` puts the backup's manifest back if nothing shows a change since: no newer segment or tenure, no deletion and no seal of a
  rollup. All its segments must still be there, or else the catalog must be the very same, so that all later rows are still in the stream. The next
  round fetches the segments. It is written with the lowest counter, so that a running owner's newer one wins.
- Otherwise it is rebuilt, and is always in doubt. The segments that only the backup's manifest lists are fetched. One that a newer segment covers is
  put below that, since it was most likely merged, and a merge can take the rank of its first input. The open buckets of rollups are voided and
  computed again.

**Cost.** A lost manifest with no current backup needs `--accept-loss`. A rebuild rewrites the segments of rollups.

**Tests.** The scripts of the family, with and without `--control`, and
`a_lost_folder_comes_back_from_a_backup_and_is_in_doubt_once_rows_have_followed` in `crates/shard/tests/shard/audit.rs`.

**A wrong first plan.** With an unchanged catalog, the backup's manifest was to be put back whatever else the folder held, with its own counter. A
running owner that had flushed once since would have taken it for its own, and lost that flush.

**Still open.** If a manifest is lost with exactly the segments that followed the backup, the folder looks as it did then. Telling needs a record of
each shard's last flush outside its manifest.
