# A new field shifted the names of a view

Script: `tests/bugs/postgres/bug_new_field_shifts_names_of_view.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** `avg(power)` was that of the current.

**Cause.** Names were handed out by place, over a `*` that follows new columns.

**Fix.** `CREATE VIEW` stores a query that lists the named columns before the rest, which 0.8.0 reads rightly too. An older such view is
refused when it is planned, as are names after an alias or a `WITH`. A `UNION` of `*` is answered for as long as its columns line up. The
first attempt refused the `CREATE` too, which failed the script's control.

**Tests.** The script, and `a_new_field_does_not_change_what_a_view_means`.
