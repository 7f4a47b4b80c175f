# A view over a join breaks at a shared name

Script: `tests/bugs/reports/bug_view_over_join_breaks_at_shared_name.py`. Found by an independent tester of the fixes.

**How it shows.** A view with a list of names over `SELECT * FROM t JOIN register` gets 400 once `t` gains a field that is named like a column of the register.

**Cause.** `tied` (crates/sql/src/general/ties.rs) leaves the first table's list open, where it used to close it.
