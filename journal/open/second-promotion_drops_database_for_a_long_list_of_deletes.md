# Promotion drops database for a long list of deletes

Found by an independent tester of the fixes.

**How it showed.** After many deletes, a promotion drops a whole database that nobody had dropped, and lists that as a final erasure which the operator is to repeat.

**Cause, as the tester read it.** `bounded` in crates/standby/src/mirror/ahead.rs puts `Withdrawn::All` in place of the erasures that do not fit, now with `may_have_moved: false`. Where `site/ahead` could not be put, a promotion cannot tell that from a true drop.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_promotion_drops_database_for_a_long_list_of_deletes.py`.
