# A final drop spares the table that a sender made again

- **Found by** an independent tester of the core.
- **How it showed:** a table is dropped, a sender makes it again, and `table drop --now` says "this is final". A restore and an undrop still give the first table's rows. So it was for databases, fields and rollups.
- **Cause:** a final drop purges earlier drops only if nothing has the name, and neither its answer nor the manual said so.
- **Why it cannot destroy them:** [freeing a name for an undrop](erasing-final_drop_of_empty_table_takes_earlier.md) takes the same orders, with the same catalog before the last. Whether a sender or a script made the new table does not tell which is meant, and a wrong guess loses rows for good.
- **Fix:** the answer counts what is `spared`, and the command says that restores and an undrop still reach it, and how to destroy it. The manual has the condition again. The earlier drops are looked up before the commit, since a failure after it would have the request sent again, which destroys them.
- **Cost:** one more read of the log's tail for each final drop. Destroying both takes two commands.
- **Test:** `tests/bugs/erasing/bug_final_drop_spares_table_that_a_sender_made_again.py`.
