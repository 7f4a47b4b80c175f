# A row listed twice began the second pass of a repeated hour

Script: `tests/bugs/clients/bug_csv_repeated_row_in_repeated_hour.py`. Found by an independent test of clients and loading, before this
round's fixes.

**How it showed.** 4 of 24 readings were overwritten.

**Cause.** An equal time counted as a step back, which only hourly rows need.

**Fix.** The survey notes whether a series has several times in that hour. If so, only a true step back counts. If not, the second pass
begins where a field gets its second value. The design and its costs are in
[clients-csv_survey_stops_early.md](clients-csv_survey_stops_early.md).

**Tests.** The script.
