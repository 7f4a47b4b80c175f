# A final drop spares the table that a sender made again

Found by an independent tester of the core.

**How it showed.** A table is dropped, a sender makes it again, and `table drop --now` says "this is final". A restore and an undrop still give the first table's rows. `database drop --now` and `field drop --now` do the same. The changelog and crates/past/README.md say that a final drop reaches what was dropped under that name, as `delete --now` does.

**Cause, as the tester read it.** `remove` in crates/server/src/routes/configure/tables.rs purges dropped tables only if nothing has the name. That is meant, so that a name can be freed for an undrop, but no page says so any more, and the answer does not name what it spares.

**Attempts.** None yet.

**Test.** `tests/bugs/erasing/bug_final_drop_spares_table_that_a_sender_made_again.py`.
