# Files whose cells settle the decimal mark were refused

Script: `tests/bugs/clients/bug_csv_settled_numbers_refused.py`. Found by an independent test of the fixes to loading. The fix in
[clients-csv_text_column_sets_decimal.md](clients-csv_text_column_sets_decimal.md) caused it.

**How it showed.** One `3,7` refused 100 readings such as `50.012`, and neither `1.234,5` nor `1,250,000` settled its own column.

**Cause.** One cell against the mark outweighed the delimiter and all other columns, and a cell with thousands counted for no more than
`3,7`.

**Fix.** Where the mark is usual for the delimiter, a cell without thousands is only a bad row if ten in its column and ten that show the
mark stand against it. A cell with thousands settles its column where the mark is usual, and with one more cell where it is not. `1.250.000`
still settles nothing, since it may be a version.

**Tests.** The script, and `the_whole_file_decides_and_only_its_rows_of_numbers_do` in `src/client/write/table/tests.rs`.
