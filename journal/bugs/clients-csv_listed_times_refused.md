# Documented forms of times were bad rows

Script: `tests/bugs/clients/bug_csv_listed_times_refused.py`. Found by an independent test of clients and loading, before this round's
fixes.

**How it showed.** 53 of 140 forms were refused.

**Cause.** `20250301`, `24:00` and a date alone were known only with nothing after them.

**Fix.** Date, time of day and zone are read one after the other. A negative offset after a date alone stays bad, since
`2025-03-01-10:30` may hold a time of day. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
