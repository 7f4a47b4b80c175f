# `CREATE DATABASE` shortened the retention of a policy with rows

Script: `tests/bugs/erasing/bug_create_database_shortens_policy.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** After history was written to a policy alone, `CREATE DATABASE … WITH DURATION … NAME …` removed the older rows without a word.

**Cause.** The statement took a missing database to mean that its policy was new too.

**Fix.** It compares the stored policy's period, and fails if that differs. The period of a new policy is set [in the commit that creates
it](erasing-create_with_retention_races_write.md), so a write that races the statement is safe too. A statement that loses such a race is judged once
more, so that equal ones from several clients all succeed.

**Tests.** The script, and `the_period_of_a_creation_never_reaches_what_was_there` in `crates/catalog/tests/catalog/families.rs`.
