# A tied view broke at the drop of an unnamed field

Script: `tests/bugs/reports/bug_tied_view_breaks_at_drop_of_unnamed_field.py`. Found by an independent tester of these fixes.

**How it showed.** 400. 0.8.0 was right.

**Cause.** No place of a join counted as fixed, so all columns were listed.

**Fix.** The first does, if its table cannot grow. Later places of a join are still tied to all columns.

**Tests.** The script.
