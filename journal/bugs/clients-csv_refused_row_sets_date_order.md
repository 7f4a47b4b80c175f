# A torn row settled the order of dates

Script: `tests/bugs/clients/bug_csv_refused_row_sets_date_order.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** Six days of March were saved in six months.

**Cause.** The survey did not check the count of cells.

**Fix.** The file's reader judges the shape, and the survey skips what it rejects. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `the_whole_file_decides_and_only_its_rows_of_numbers_do` in `src/client/write/table/tests.rs`.
