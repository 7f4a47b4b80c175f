# An undelete of part of an erased bucket brought nothing back

Found by an independent tester. `tests/bugs/past/bug_undelete_of_part_of_an_erased_bucket_keeps_the_remainder.py` shows it.

**How it showed.** Half an hour was deleted, the raw rows were erased by `retain --now`, and the undelete succeeded with the hour still at 3 rows of 6.

**Cause.** The past's figures came back beneath the present's, which were those of the remainder. Neither is right in general, and the raw rows were gone.

**Fix.** A [settlement](../settlements.md) computes the buckets of each delete that can be taken back before the rows go.

**Cost.** The scrub does the work of those undeletes once, whether or not they come.

**Tests.** The script, and the model in `crates/shard/tests/shard/restores/erased/figures.rs`.
