# A final drop spares the table that a sender made again

Found by an independent tester of the core.

**How it showed.** A table is dropped, a sender makes it again, and `table drop --now` says "this is final". A restore and an undrop still give the first table's rows. `database drop --now` and `field drop --now` do the same. The changelog and crates/past/README.md say that a final drop reaches what was dropped under that name, as `delete --now` does.

**Cause, as the tester read it.** `remove` in crates/server/src/routes/configure/tables.rs purges dropped tables only if nothing has the name. That is meant, so that a name can be freed for an undrop, but no page says so any more, and the answer does not name what it spares.

**Attempts.** None built. The fixed `erasing/final_drop_of_empty_table_takes_earlier` gives the same three orders, and loses rows unless the first table is spared. The catalog cannot tell the two apart, so only the operator can: the answer must name what it has spared, and how to destroy that.

**Test.** `tests/bugs/erasing/bug_final_drop_spares_table_that_a_sender_made_again.py`.
