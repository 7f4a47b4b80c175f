# A restore took later writes for a plain delete

Found by an independent tester of the past. `tests/bugs/past/bug_restore_takes_later_writes_for_plain_delete.py` shows it.

**How it showed.** Its rollup had a value from after its time.

**Cause.** A bucket that an unretired delete had cut was always taken from the source's present.

**Fix.** It is taken only if the shards have flushed nothing since and the table has the same columns and deletes. The cut's own figures serve if they are newer than the delete.
Otherwise the restore gets 409, which the script accepts. That costs a restore which 0.8.0 answered, from raw rows that it had failed to erase. The reels cannot prove that a bucket
is unchanged, since the retention erases its later writes too. Leaving such buckets alone was tried, and the copy lacked them. To answer, the scrub would have to keep their figures.

**Tests.** The script, with and without `--control`.

[Figures that the scrub keeps](past-restore_beside_plain_delete_and_final_retention_is_refused.md) have since replaced this fix, and ended its cost.
