# A final retention left the rows of its last bucket in the past

Found by an independent tester. `tests/bugs/past/bug_final_retention_spares_its_last_bucket.py` shows it.

**How it showed.** Under a rollup, the erased rows of the bucket in which the new period ends stayed in reels and segments for the undo window, and in later copies.

**Cause.** A copy has that bucket's later rows, so its rollup followed the bucket's raw rows, and needed them all.

**Fix.** A [settlement](../settlements.md) frees them once the source's rollup has taken over from the whole bucket. A copy is then born with that bucket sealed, though not closed.

**An earlier attempt** only let the scrub go on. A bucket had 100, 200 and 300, which were erased, and 1 and 3. The copy's `stddev` fell from 129.5 to 1.4, and one more line took
its count from 6 to 3. To close the whole bucket would hide rows that were not erased.

**Cost.** Such a copy refuses lines for the rest of that bucket, as its source does, and a lowering names it.

**Tests.** The script, and the model in `crates/shard/tests/shard/restores/erased/figures.rs`.
