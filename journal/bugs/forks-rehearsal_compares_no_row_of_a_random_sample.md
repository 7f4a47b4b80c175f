# Rehearsal compares no row of a random sample

Found by an independent tester of the fixes.

**How it showed.** A rehearsal says "with those fixed it agrees" of a view over `WHERE random() < 0.2`, and exits with 0, though it compared no row and the view's figure changes. Release 0.9.0 exits with 0 too.

**Cause.** `fixed` in src/upgrade/rehearse/inputs.rs puts 0.25 for `random()`, so a sample of up to a quarter has no rows. `in_turns` in judge.rs takes the agreement of those empty answers for that of the view.

**Fix.** Such a query is asked with 0, 0.25 and nearly 1 for `random()`, and the worst outcome counts. If none of those has rows where the original had, they settle nothing.

**Cost.** Two more queries of each release.

**Test.** `tests/bugs/forks/bug_rehearsal_compares_no_row_of_a_random_sample.py`.
