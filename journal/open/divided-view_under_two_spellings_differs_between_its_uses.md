# View under two spellings differs between its uses

Found by an independent tester of the fixes.

**How it showed.** A large view that is named once as `public.totals` and once as `totals` is computed twice, so "the hour with the greatest total" is no hour.

**Cause, as the tester read it.** `Walk::steps` in crates/sql/src/general/once/mod.rs tells steps apart by `alias.to_string()`, which is the name as it was written. So the two copies are two steps, each runs by itself, and their floats are added in other orders.

**Attempts.** None yet.

**Test.** `tests/bugs/divided/bug_view_under_two_spellings_differs_between_its_uses.py`.
