# View used twice computes what no use asks for

Found by an independent tester of the fixes.

**How it showed.** Comparing one meter with one site through a view computes the view for the whole fleet, and so gets 400 where 0.9.0 answers.

**Cause, as the tester read it.** `narrowed` in crates/sql/src/general/once/needs.rs goes column by column, and keeps a condition only if every use has one on that column. `tests_of` also drops `LIKE` and the like. So the step that is computed once has no condition at all.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_view_used_twice_computes_what_no_use_asks_for.py`.
