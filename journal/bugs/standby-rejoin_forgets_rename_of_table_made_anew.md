# `rejoin` applies a shared rename again to the rows of a table that was made anew

- **Found by** an independent tester of the fixes to backups and two sites. It shows always. 0.8.0 has it too.
- **It shows** so: Both sites rename `a` to `c`. The old one drops the table and saves `a=7`, which replaces `c` at the primary.
- **Cause.** `Renames` in crates/standby/src/stranded/renames.rs keeps them by the ID of the table, while the primary matches its own by the name.
- **Fix.** Renames go by the name that their table had then.
- **Cost.** None.
- **Test.** `tests/bugs/standby/bug_rejoin_forgets_rename_of_table_made_anew.py`.
