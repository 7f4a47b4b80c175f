# A final retention spared a table that had just inherited

Found by an independent tester of the core. `tests/bugs/past/bug_final_retention_spares_table_that_has_just_inherited.py` shows it.

**How it showed.** A restore, the feed and a longer period all had its old rows. 0.8.0 has it too.

**Cause.** While inheriting can be undone, the table's stored period is still its own.

**Fix.** A database's final shortening also makes such tables inherit for good.

**Tests.** The script.
