# Promoted undelete lacks figures that a final period had settled

Found by an independent tester of 0.9.0.

**How it showed.** An undelete that a promoted standby finishes never gives a rollup its figures back, if `retain --now` had erased their raw rows, and nobody is told.

**Cause, as the tester read it.** Those figures are in a settlement's extracts, which crates/standby/src/mirror/needs/undeletes.rs does not copy. `fall_short` in crates/past/src/graft/undelete.rs then logs it, and the undelete ends.

**Fix.** The standby also copies the figures that settlements have kept for a pending undelete.

**Cost.** Their size, until the undelete has ended.

**Test.** `tests/bugs/second/bug_promoted_undelete_lacks_figures_that_a_final_period_had_settled.py`.
