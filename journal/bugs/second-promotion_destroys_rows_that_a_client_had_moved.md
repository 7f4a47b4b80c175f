# Promotion destroys rows that a client had moved

Found by an independent tester of 0.9.0.

**How it showed.** A promoted standby destroys old rows that a client had copied and then erased, although it lacks the copy.

**Cause, as the tester read it.** `Draft::withdraw` and `may_reprieve` in crates/catalog/src/draft/sites.rs. A client's copy leaves no sign, and only drops are kept until told.

**Fix.** What a promotion hides is kept until `rejoin` or an operator settles it. `promote` and `standby status` list it. [The design](../erasures-between-sites.md).

**Cost.** Until a deletion is settled, no undo history expires, and neither a switch nor a lowering is possible. Under a period that is kept, no row leaves the store.

**Test.** `tests/bugs/second/bug_promotion_destroys_rows_that_a_client_had_moved.py`. Also `no_erased_row_shows_and_no_other_is_lost`, a random model. The script now takes the lifted period back with `undelete`.
