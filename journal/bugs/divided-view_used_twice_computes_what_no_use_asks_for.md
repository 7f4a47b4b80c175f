# View used twice computes what no use asks for

Found by an independent tester of the fixes.

**How it showed.** Comparing one meter with one site through a view computes the view for the whole fleet, and so gets 400 where 0.9.0 answers.

**Cause.** A step that is computed once took only conditions on a column that every use tested.

**Fix.** It takes the alternatives of the uses' whole conditions on its keys, of any form.

**Cost.** A join to a small table still does not narrow it.

**Test.** `tests/bugs/divided/bug_view_used_twice_computes_what_no_use_asks_for.py`.
