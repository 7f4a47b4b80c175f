# One LF made a file of CR lines a single header

Script: `tests/bugs/clients/bug_csv_cr_file_with_one_lf.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** "saved 0 of 0 lines", with status 0.

**Cause.** The line end was guessed from the first MiB.

**Fix.** Nothing is guessed: CR, LF and CRLF each end a row outside quotes. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
