# Promotion forgets the shorter period of a table

Found by an independent tester of 0.9.0.

**How it showed.** A promotion takes back a table's retention period that the standby had long had, so its expired rows show again and it keeps all for ever.

**Cause, as the tester read it.** `Draft::set_retention` in crates/catalog/src/draft/rules.rs pins such a table by a `SetRetention` record with its old period, which leaves its shortening alone. `Withdrawal::changes` in crates/catalog/src/withdrawal.rs turns that record into an order, and the order ends the shortening.

**Fix.** A promotion hides what each period took, and repeats no order. [The design](../erasures-between-sites.md).

**Cost.** Where the period was lengthened again, each table gets a deletion of its own.

**Test.** `tests/bugs/second/bug_promotion_forgets_the_shorter_period_of_a_table.py`. Also `no_erased_row_shows_and_no_other_is_lost`, a random model.
