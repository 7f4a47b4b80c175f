# A row whose time was `#REF!` passed for a comment

Script: `tests/bugs/clients/bug_csv_hash_row_is_comment.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** Two rows were dropped, with status 0.

**Cause.** Every line without a time that began with `#` was a comment.

**Fix.** One that has a row's shape, a spreadsheet's error word for its time and some value is a bad row. A row that is commented out
is still a comment. The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
