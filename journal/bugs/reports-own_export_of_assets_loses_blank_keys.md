# An export of assets lost its blank keys

Script: `tests/bugs/reports/bug_own_export_of_assets_loses_blank_keys.py`. Found by an independent tester of the clients, as a lead.

**How it showed.** One row of three, and exit status 0.

**Cause.** A line of blank cells was an empty line, whatever its quotes. `inf` was no number.

**Fix.** Quotes make it a row, unless the file quotes freely. A column of floats takes `inf`.

**Tests.** The script.
