# Promotion shows erased rows after an unrelated insert

Found by an independent tester of 0.9.0.

**How it showed.** A standby that had hidden permanently erased rows shows them again once promoted, after any `INSERT` into their database or a few dozen long deletes.

**Cause, as the tester read it.** `Catalog::promoted` in crates/catalog/src/draft/sites.rs leaves out whatever `may_have_moved`. `Withdrawals::note` in crates/catalog/src/withdrawal.rs sets that for every deed that begins with "insert", and `bounded` in crates/standby/src/mirror/ahead.rs for all past 128 KiB.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_promotion_shows_erased_rows_after_an_unrelated_insert.py`.
