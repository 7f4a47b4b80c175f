# `* REPLACE` ignored a name in capitals or misspelt

Script: `tests/bugs/sql/bug_replace_of_other_name_ignored.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** The stored values came back with 200.

**Cause.** The planner compares the name as typed, and passes over one that matches nothing.

**Fix.** The name is folded. The syntax tree has no schema to check it against, so a further item is added that only mentions the column,
and fails to plan if there is none.

**Tests.** The script, and `crates/sql/tests/sql/mended.rs`.
