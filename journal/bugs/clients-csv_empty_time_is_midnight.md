# An empty time of day was midnight

Script: `tests/bugs/clients/bug_csv_empty_time_is_midnight.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** The reading of 14:00 overwrote that of midnight, with status 0.

**Cause.** The two cells were joined unseen, and a date alone is a time.

**Fix.** If either is empty, the row has no time and is bad. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
