# Promotion drops database for a long list of deletes

Found by an independent tester of the fixes.

**How it showed.** After many deletes, a promotion drops a whole database that nobody had dropped, and lists that as a final erasure which the operator is to repeat.

**Cause, as the tester read it.** `bounded` in crates/standby/src/mirror/ahead.rs puts `Withdrawn::All` in place of the erasures that do not fit, now with `may_have_moved: false`. Where `site/ahead` could not be put, a promotion cannot tell that from a true drop.

**Fix.** The stand-in is marked as moved again, so a promotion keeps the database. Where the store took the whole list, a promotion goes by that.

**Cost.** Without the whole list, the promoted site shows the rows of the last erasures until `rejoin` repeats them, as under 0.9.0.

**Test.** `tests/bugs/second/bug_promotion_drops_database_for_a_long_list_of_deletes.py`.
