# One cell of text made readings 1,000 times too large

Script: `tests/bugs/clients/bug_csv_text_column_sets_decimal.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** The note `3,7` turned 50.012 into 50012, with status 0.

**Cause.** All columns gave evidence on the mark, and one cell outweighed any number of doubtful ones.

**Fix.** Evidence is kept for each column, and only columns of numbers count. Reading a mark as thousands needs more of it than reading
it as a fraction. Another column of numbers can still settle a fraction, or thousands where that is usual for the delimiter, because
ordinary files depend on it. The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `the_whole_file_decides_and_only_its_rows_of_numbers_do` in `src/client/write/table/tests.rs`.
