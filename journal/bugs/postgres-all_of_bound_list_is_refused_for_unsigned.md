# `<> ALL` of a bound list was refused for unsigned fields

Script: `tests/bugs/postgres/bug_all_of_bound_list_is_refused_for_unsigned.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** No common type. 0.8.0 was right.

**Cause.** Only a quoted array became `NOT IN`.

**Fix.** Every written or bound array does.

**Tests.** The script.
