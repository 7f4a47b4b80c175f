# A new field shifted a view's `ORDER BY 2`

Script: `tests/bugs/reports/bug_new_field_shifts_ordinal_of_view.py`. Found by a tester of the engine, by trying siblings of a fixed bug.

**How it showed.** The view of the strongest device gave the weakest. 0.8.0 has it too.

**Cause.** Only lists of names and unions were checked, and not numbers in `ORDER BY` or `GROUP BY`, or `EXCEPT` and `INTERSECT`.

**Fix.** One pass finds all that goes by place. `CREATE VIEW` then puts a list of columns in the place of each table concerned, which 0.8.0 reads rightly too. So lists of names after an alias or a `WITH` are no longer refused.

**Tests.** The script, and `a_new_field_does_not_change_what_a_view_means`.
