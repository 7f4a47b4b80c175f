# View of qualified join has other order

Script: `tests/bugs/postgres/bug_view_of_qualified_join_has_other_order.py`. Found by an independent tester of queries.

**How it showed.** A view of `SELECT * FROM public.t JOIN u USING (…)` gives its names to other columns, and sorts by others, than its query has there.

**Cause.** Under `*`, the planner keeps each key of `USING` with the table whose name sorts first. `tied` (crates/sql/src/general/ties.rs) replaces `public.t` by a subquery named `t`, which sorts otherwise, so the keys move.

**Fix.** `CREATE VIEW` compares the two orders, and is refused with advice if they differ.
