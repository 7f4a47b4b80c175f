# `1.250` was 1.25 beside `1.250.000`

Script: `tests/bugs/clients/bug_csv_grouped_number_is_no_evidence.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** The two readings were mixed in one column.

**Cause.** A number with two dots showed nothing, lest it be an address.

**Fix.** It speaks against the point in its own column, though not for the comma, so the file is refused and `--decimal` named. The
design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `the_whole_file_decides_and_only_its_rows_of_numbers_do` in `src/client/write/table/tests.rs`.
