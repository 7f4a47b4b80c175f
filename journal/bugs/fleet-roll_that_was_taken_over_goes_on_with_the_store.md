# A roll that was taken over went on restarting the store

**Found by** an independent tester of rolls.

**How it showed.** A roll that has reached the store does not notice that `--resume` has taken it over, so both commands stop a store process each, and writes fail.

**Cause.** The whole store was one action, and only a save between actions finds a takeover.

**Fix.** The roll saves the run of each store process before it orders its restart, and so stops if it was taken over. The new command waits for that run to end. If the first was killed before its order went out, that wait lasts for `--timeout`.

**Test.** `tests/bugs/fleet/bug_roll_that_was_taken_over_goes_on_with_the_store.py`.
