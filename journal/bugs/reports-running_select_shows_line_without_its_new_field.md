# A running `SELECT *` showed a line without its new field

Script: `tests/bugs/reports/bug_running_select_shows_line_without_its_new_field.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** `kw=77,derated=1` came back as `kw=77`.

**Cause.** A statement that had begun to answer kept its columns, and left out only the series of new tags.

**Fix.** A scan that meets a new field which the statement would have read searches its own rows for it. If one has it, the statement is planned again, or broken off if it has begun to answer. That costs one more scan, only after such a change. Leaving the row out would hide the older fields of its point. Failing at every new field would break exports of the past.

**Tests.** The script.
