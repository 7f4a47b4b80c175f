# A command on `plant/autogen` made a second database

Script: `tests/bugs/erasing/bug_command_on_autogen_splits_database.py`. Found by an independent test of erasing and retention, before this round's
fixes.

**How it showed.** After `table create --db plant/autogen`, each name showed 3 of 6 rows.

**Cause.** The commands committed the name as it was given.

**Fix.** See [the design](access-autogen_forks.md). They resolve it first, and the catalog refuses it.

**Tests.** The script, and `autogen_is_the_database_itself_and_is_never_made_apart_from_it` in `crates/catalog/tests/catalog/families.rs`.
