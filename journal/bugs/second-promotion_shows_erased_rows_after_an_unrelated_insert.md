# Promotion shows erased rows after an unrelated insert

Found by an independent tester of 0.9.0.

**How it showed.** A standby that had hidden permanently erased rows shows them again once promoted, after any `INSERT` into their database or a few dozen long deletes.

**Cause, as the tester read it.** `Catalog::promoted` in crates/catalog/src/draft/sites.rs leaves out whatever `may_have_moved`. `Withdrawals::note` in crates/catalog/src/withdrawal.rs sets that for every deed that begins with "insert", and `bounded` in crates/standby/src/mirror/ahead.rs for all past 128 KiB.

**Fix.** A deed no longer counts as a copy, and a copy or a new rollup spares only the tables that it has read. A list that is too long for the head is stored in an object of its own, which every node and a promotion read. At first only a promotion read it, but the standby then hid rows of whose erasure it had yet to hear.

**Cost.** If a full store refuses that object, from 256 KiB on, whole databases are hidden in place of the last erasures, also after a promotion.

**Test.** `tests/bugs/second/bug_promotion_shows_erased_rows_after_an_unrelated_insert.py`.
