# A new field shifted the names of a view

Script: `tests/bugs/postgres/bug_new_field_shifts_names_of_view.py`. Found by an independent tester of PostgreSQL's port.

**How it showed.** `avg(power)` was that of the current.

**Cause.** Names were handed out by place, over a `*` that follows new columns.

**Fix.** Such a view is refused when it is planned, so also one that is stored already. That covers names after an alias or a `WITH`, and
views of views. A `UNION` of `*` is answered for as long as its columns line up.

**Tests.** The script.
