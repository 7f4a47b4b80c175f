# A view of `latest` by field was tied to other columns

Script: `tests/bugs/reports/bug_view_of_latest_by_field_is_tied_to_other_columns.py`. Found by an independent tester of these fixes.

**How it showed.** Its signals were times. 0.8.0 was right.

**Cause.** The columns were listed from the other form of `latest`.

**Fix.** They are listed from the view's own.

**Tests.** The script.
