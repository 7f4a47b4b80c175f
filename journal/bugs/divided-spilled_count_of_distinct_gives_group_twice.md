# Spilled count of distinct gives group twice

Found by an independent tester of 0.9.0.

**How it showed.** `count(DISTINCT …)` by site gives a small site in two rows, each with a part of its count, when a large site beside it makes the groups spill.

**Cause.** That of [shuffled groups](divided-shuffled_groups_come_twice.md): a small pass of spilled groups was one frame out of a bin.

**Fix.** The same.

**Cost.** One merge for each small pass.

**Test.** `tests/bugs/divided/bug_spilled_count_of_distinct_gives_group_twice.py`. `tests/clients/test_thresholds.py` finds it too, in a build without the fix.
