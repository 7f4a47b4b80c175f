# A line of one NUL ended a CSV load

Script: `tests/bugs/clients/bug_csv_nul_line_ends_file.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** 90 of 100 rows were missing, with status 0 and no message.

**Cause.** The reader appended a row of one NUL to find unclosed quotes, and stopped at the first such row.

**Fix.** The end of the file is the end of the input. The NUL line is a bad row. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `a_stray_quote_or_byte_costs_its_own_line_wherever_a_block_ends` in `src/client/write/table/tests.rs`.
