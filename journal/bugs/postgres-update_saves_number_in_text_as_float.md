# An `UPDATE` saved a number in text as a float

Script: `tests/bugs/postgres/bug_update_saves_number_in_text_as_float.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** Twenty digits were saved as `8.947e19`.

**Cause.** Only `VALUES` quoted its numbers for a column of text.

**Fix.** So do `UPDATE` and `INSERT … SELECT`, also into time series.

**Tests.** The script.
