# A new field shifted the places in a view's pipe

Script: `tests/bugs/reports/bug_new_field_shifts_places_in_pipes_of_view.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** `|> ORDER BY 2` sorted by another column.

**Cause.** The search for places passed over the steps of a pipe.

**Fix.** It follows each step.
