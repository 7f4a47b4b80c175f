# A restore lacked the figures that were not rolled up by its time

Found by an independent tester. `tests/bugs/past/bug_restore_lacks_figures_that_were_not_rolled_up_by_its_time.py` shows it.

**How it showed.** After `retain --now` a copy's rollup counted 1 row of 61, in silence. 0.8.0 had them, since it did not erase the rows.

**Cause.** A state computes its stale buckets from raw rows, and the scrub freed those once the *present's* rollup had taken over.

**Fix.** A [settlement](../settlements.md) stores those buckets first. Where it has not, the answer names the rollup in `incomplete`.

**Cost.** One more reading of the database's reels before they are scrubbed, and up to 4 GiB of segments.

**Tests.** The script, and the model in `crates/shard/tests/shard/restores/erased/figures.rs`.
