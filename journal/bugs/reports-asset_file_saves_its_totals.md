# A file of assets saved its totals

Script: `tests/bugs/reports/bug_asset_file_saves_its_totals.py`. Found by an independent tester of loaders, exports and reports, as a lead.

**How it showed.** The sum of the ratings was twice the true one.

**Cause.** No time tells such a row from the others.

**Fix.** A last row with such a label, and with the sum of some column, refuses the file.

**Tests.** The script.
