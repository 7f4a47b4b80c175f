# A row of units was taken for a second header

Script: `tests/bugs/clients/bug_csv_bad_row_taken_for_header.py`. Found by an independent test of the fixes to loading. The fix in
[clients-csv_second_header.md](clients-csv_second_header.md) caused it.

**How it showed.** After a row of units, or an event without its time, every later row was refused, and no flag helped.

**Cause.** One cell that equalled a column's name made a header.

**Fix.** A header needs two moved names, or one and a name for the time. The line right under the header is units if it has the same width
and repeats a word, or has none of the header's names but the time's. So an export without rows, joined to one of the same width with all
other names, is taken for a header and its units: that line is printed, with status 1, and the rows are saved under the first names.

**Tests.** The script, and `a_later_header_is_told_from_units_and_from_a_row_without_its_time` in `src/client/write/table/tests.rs`.
