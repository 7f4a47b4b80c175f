# `14:00-14:15` was a time with an offset

Script: `tests/bugs/clients/bug_csv_period_read_as_offset.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** A day of quarter hours was spread over two, with status 0.

**Cause.** Any offset under 24 hours was taken.

**Fix.** Offsets are from -12 to +14 hours. That alone would still misread the morning, so a file whose offsets move along with its
times is refused. The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `times_with_a_second_reading_are_refused_and_their_ordinary_neighbours_are_not` in
`src/client/write/table/tests.rs`.
