# A tied view broke at the drop of an unnamed field

Script: `tests/bugs/reports/bug_tied_view_breaks_at_drop_of_unnamed_field.py`. Found by an independent tester of these fixes.

**How it showed.** 400. 0.8.0 was right.

**Cause.** No place of a join counted as fixed, so all columns were listed.

**Fix.** The first does, if its table cannot grow. Later places took [another fix](reports-view_with_names_is_refused_for_its_ties.md).

**Tests.** The script.
