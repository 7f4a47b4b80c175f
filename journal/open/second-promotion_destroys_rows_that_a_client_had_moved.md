# Promotion destroys rows that a client had moved

Found by an independent tester of 0.9.0.

**How it showed.** A promoted standby destroys old rows that a client had copied and then erased, although it lacks the copy.

**Cause, as the tester read it.** `Draft::withdraw` and `may_reprieve` in crates/catalog/src/draft/sites.rs. A client's copy leaves no sign, and only drops are kept until told.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_promotion_destroys_rows_that_a_client_had_moved.py`.
