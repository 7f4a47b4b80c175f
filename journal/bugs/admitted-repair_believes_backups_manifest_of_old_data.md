# `repair` believed a backup's manifest if all later segments were lost too

- **Found by** a model's reading. The manual admitted it.
- **How it showed:** 0.6.0 had flushed 100 rows after a backup. That segment and the manifest were lost. `repair --backup` called the bucket sound, with 100 of 200 rows.
- **Cause:** nothing that was left showed the later flush.
- **Fix and cost:** the backup's copy is held against [the shard's landmark](../shard-landmarks.md), for one more get. It then takes `--accept-loss`.
- **Test:** `tests/bugs/admitted/bug_repair_believes_backups_manifest_of_old_data.py`.

The manual named more cases, and four tries on 0.8.1 showed none. The repair was refused after an undelete that followed the backup, after one that was under way during it,
and after a copy's erasure that was pending during it. The end of an undelete and the retirement of a deletion each invalidate the table, which the repair looks at. It was
also refused for the script's data once a node of 0.8.1 had stopped in good order, so the script kills its node.
