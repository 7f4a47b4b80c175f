# A local day matched no date

Script: `tests/bugs/answers/bug_local_day_matches_no_date.py`. Found by an independent tester of SQL's answers, as a lead.

**How it showed.** The join was empty, and a range by `DATE` an hour off.

**Cause.** A date was midnight in UTC, where text and a bound date are the zone's.

**Fix.** Every date that is compared with a time in a zone is that zone's first instant of the day. Joins by such keys too.

**Tests.** The script.
