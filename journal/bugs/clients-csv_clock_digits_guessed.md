# Times of day that had become numbers were misread

Script: `tests/bugs/clients/bug_csv_clock_digits_guessed.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** `13000` was 13:00, and `14.5` was 14:05.

**Cause.** The forms without colons let each part have one digit.

**Fix.** They need all their digits. If over a tenth of a file's dotted times can only be decimal numbers, `14.25` is in doubt too and
the file is refused. The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `times_with_a_second_reading_are_refused_and_their_ordinary_neighbours_are_not` in
`src/client/write/table/tests.rs`.
