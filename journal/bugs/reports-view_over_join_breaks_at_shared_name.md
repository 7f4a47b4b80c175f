# A view over a join broke at a shared name

Script: `tests/bugs/reports/bug_view_over_join_breaks_at_shared_name.py`. Found by an independent tester of these fixes.

**How it showed.** 400 for every query, once a new field had the name of a joined column.

**Cause.** The view had two columns of that name.

**Fix.** The one of the time series is left out. If both are of time series, the view is still refused, since either may be the new one.
