# Promotion shows rows of final period in a table that keeps more

Found by an independent tester of 0.9.0.

**How it showed.** Rows that `retain --now` has erased show again for good at a promoted standby, if a table or its database was given a longer period afterwards.

**Cause, as the tester read it.** `Catalog::may_reprieve` in crates/catalog/src/draft/sites.rs makes the shorter period undoable unless a later one has the very same scope. A later period of the other scope then takes it back for that table. `Withdrawal::is_reprieved` still finds the shortening, so `rejoin` lists nothing.

**Fix.** A promotion hides what each period took, and repeats no order. [The design](../erasures-between-sites.md).

**Cost.** Where the period was lengthened again, each table gets a deletion of its own.

**Test.** `tests/bugs/second/bug_promotion_shows_rows_of_final_period_in_a_table_that_keeps_more.py`. Also `no_erased_row_shows_and_no_other_is_lost`, a random model.
