# `2025030114` was taken for seconds since 1970

Script: `tests/bugs/clients/bug_csv_digits_read_as_1970_count.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** Three days of 2025 were saved within four minutes of 2034.

**Cause.** That every row also spelt a date and an hour was not taken for doubt.

**Fix.** If over nine in ten do, the file is refused and `--precision` named. A few rows of true counts can do so by chance, and then
need the flag. The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `times_with_a_second_reading_are_refused_and_their_ordinary_neighbours_are_not` in
`src/client/write/table/tests.rs`.
