# Local day matches no date

Script: `tests/bugs/answers/bug_local_day_matches_no_date.py`. Found by an independent tester of SQL's answers.

**How it shows.** A local day that is joined to a column of dates matches nothing.

**Cause.** A date is midnight in UTC, where text and a bound date are the zone's.

**Attempts.** Reading each compared date in the zone mended it, but left `day + interval '24 hours'` in UTC, so a day had 19 hours. It was taken back. A fix must follow dates through sums and columns.
