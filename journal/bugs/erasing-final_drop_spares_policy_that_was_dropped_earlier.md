# A final drop of a database spared a policy that was dropped earlier

Found by an independent tester. `tests/bugs/erasing/bug_final_drop_spares_policy_that_was_dropped_earlier.py` shows it.

**How it showed.** `database drop plant --now` said that it was final, and `plant/weekly` could still be brought back.

**Cause.** Dropped members of the family were destroyed only if the database itself was not listed.

**Fix.** The same entry destroys the policies that were dropped since the last drop of that name. Those before it belong to an earlier database, which an operator may be making room for.

**Cost.** None.

**Tests.** The script.
