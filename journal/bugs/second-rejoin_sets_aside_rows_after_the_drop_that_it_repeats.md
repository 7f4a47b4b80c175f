# Rejoin sets aside rows after the drop that it repeats

Found by an independent tester of 0.9.0.

**How it showed.** `rejoin --erasures repeat` drops a database at the primary, and then refuses the stranded rows that followed the drop, since "the primary has dropped" it.

**Cause, as the tester read it.** `Course::follow` in crates/standby/src/stranded/course.rs adds the name to `destroyed` before it looks whether the entry is one of `repeats`, so `has_dropped` holds. A drop that the promotion made is passed over as it should be.

**Fix.** A drop that repeats the old site's no longer counts as the primary's own.

**Cost.** None.

**Test.** `tests/bugs/second/bug_rejoin_sets_aside_rows_after_the_drop_that_it_repeats.py`.
