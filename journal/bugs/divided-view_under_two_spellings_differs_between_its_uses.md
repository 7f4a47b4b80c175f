# View under two spellings differs between its uses

Found by an independent tester of the fixes.

**How it showed.** A large view that is named once as `public.totals` and once as `totals` is computed twice, so "the hour with the greatest total" is no hour.

**Cause.** Steps were told apart by the view's name as it was written.

**Fix.** They go by its last part.

**Cost.** None.

**Test.** `tests/bugs/divided/bug_view_under_two_spellings_differs_between_its_uses.py`.
