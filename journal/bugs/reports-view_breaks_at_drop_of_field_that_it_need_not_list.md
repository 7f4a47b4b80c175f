# A view broke at the drop of a field that it need not list

Script: `tests/bugs/reports/bug_view_breaks_at_drop_of_field_that_it_need_not_list.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 400. 0.8.0 was right.

**Cause.** Each time series was listed up to the highest place that the view goes by, whatever stood before it.

**Fix.** The widths of tables and subqueries that cannot grow count, and each list is made as short as keeps those places fixed.

**Cost.** `CREATE VIEW` plans such a view a few times more.

**What remains.** The drop of a field at or before such a place gives 400. There 0.8.0 shifted the names, unless the view sorts by `ALL`.
