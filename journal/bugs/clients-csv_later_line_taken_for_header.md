# A later line was taken for the header

Script: `tests/bugs/clients/bug_csv_later_line_taken_for_header.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** 150 of 160 rows were counted as titles, with status 0.

**Cause.** The widest of 200 lines that named the time won, wherever it was.

**Fix.** The header must be above the first line that reads as a row. A wider one further down is a second header, whose rows are bad.
The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
