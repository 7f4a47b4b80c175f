# An older view sorted by an unmoved place was refused

Script: `tests/bugs/reports/bug_older_view_sorted_by_unmoved_place_is_refused.py`. Found by an independent tester of these fixes.

**How it showed.** 400 after the upgrade. 0.8.0 was right.

**Cause.** Any further column or table hid what was known of the first.

**Fix.** Columns after a `*` are counted, and a first table that cannot grow keeps its first place. Fields that were not made in the order of their names still cannot be told from later ones.

**Tests.** The script.
