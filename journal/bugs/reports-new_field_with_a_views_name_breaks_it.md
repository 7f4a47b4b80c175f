# A new field with a name from a view's list broke the view

Script: `tests/bugs/reports/bug_new_field_with_a_views_name_breaks_it.py`. Found by an independent tester, comparing answers with those of 0.8.0.

**How it showed.** `(device, power) AS SELECT * FROM t` got 400 once `t` had a field `power`.

**Cause.** Two columns had one name.

**Fix.** In a stored view, the list hides later columns of its names. A new view with such a clash is still refused.
