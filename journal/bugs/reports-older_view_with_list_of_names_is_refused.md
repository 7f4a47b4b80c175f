# An older view with a list of names was refused

Script: `tests/bugs/reports/bug_older_view_with_list_of_names_is_refused.py`. Found by its author, as a cost of the fix for shifted names.

**How it showed.** A view that 0.8.0 answered rightly got 400.

**Cause.** Every stored view that went by place was refused.

**Fix.** Columns are numbered as they are made, so the table had some first few of them when the view was stored. The view is answered if all of those give the same places. A schema's `version` cannot tell, since it rises whenever the schema is loaded.

**Tests.** The script.
