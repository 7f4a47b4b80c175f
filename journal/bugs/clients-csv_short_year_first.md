# `25-03-01` was read with the year last

Script: `tests/bugs/clients/bug_csv_short_year_first.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** One month was spread over 31 years, with status 0.

**Cause.** Year first was not among the readings.

**Fix.** It is, as `--date-order ymd`. It is never chosen unasked: the file is refused if it reads as many rows and puts them closer
together, or as close for dates with dashes. One day of `25/03/01` cannot be told from one of `13/03/25`, and keeps the documented
order. The design and its costs are in [clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script, and `times_with_a_second_reading_are_refused_and_their_ordinary_neighbours_are_not` in
`src/client/write/table/tests.rs`.
