# 0.8.1's repair brings back the rows of `delete --has-tag`

Script: `tests/bugs/admitted/bug_previous_repair_brings_back_rows_of_a_tag.py`. Found by the author of that delete, by reading.

It takes a lowering, a lost segment, a backup from before the raise, and 0.8.1's `repair --accept-loss`. This release's `repair` is right on the same bucket.

**Attempts.** 0.8.1 is frozen. It learns of retired deletes only from the log, and each names series by equal tag values. Nothing in the bucket makes it refuse an older backup of the same history.
So a delete can be restated to it in three ways. [All three were built](../../experiments/restated-deletes/README.md), and run against the real 0.8.1. Half of the rows have the tag, and every segment is lost.

| Restated as | 0.8.1's repair from a backup before the raise | From one after the lowering |
|---|---|---|
| Nothing | 97 rows where 50 are right | 50 of 50 |
| The same delete without that tag | **0 rows of 50**: it gives up sound rows that the backup has | Not run on a merged segment |
| A record that 0.8.1 cannot decode | Fails with `malformed bytes`, which leaks nothing | **Fails too**, for good, since it reads the whole log |
| One delete for each value | Exact: 0.2 s for 100 rows and deletes, 48 s for 20,000, and **not done after 300 s** for 200,000 | Not run |

The times are of one run each on a crowded machine. They grow with rows times values, and the case that the option was made for has 3 million values. That way also needs a scan of every value first, and 0.8.1 has no record that takes a restated delete back, so it could not be undone.
The first trades this leak for a loss.

The lowering cannot refuse instead: the cluster does not know which backups exist, and refusing after any such delete would end the way back.

**Fix.** The second, which refuses and destroys nothing. A lowering to 0.8.1 reads the log, and if such a delete follows any entry that 0.8.1 could have backed up, it writes that record once, in an entry of its own. Only a repair reads every entry, so nodes never meet it. This release passes over it.

**Cost.** On such a cluster the `repair` of 0.8.1 and of 0.9.0 stops with `malformed bytes` wherever it would consult past deletes, for good. This release's works there at either level. The lowering reads the whole log once. A cluster that 0.9.0 has lowered has no such record.

**Test.** The script. It accepts 0.8.1's refusal only if this release's repair then gives exactly the 50 rows.
