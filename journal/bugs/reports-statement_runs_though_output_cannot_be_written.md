# A statement ran though its output could not be written

Script: `tests/bugs/reports/bug_statement_runs_though_output_cannot_be_written.py`. Found by an independent tester of loaders, exports and reports, as a lead.

**How it showed.** Exit status 1, and the row was saved.

**Cause.** The file was opened after the answer came.

**Fix.** It is opened first.

**Tests.** The script.
