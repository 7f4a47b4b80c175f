# A local day matched no date

Script: `tests/bugs/answers/bug_local_day_matches_no_date.py`. Found by an independent tester of SQL's answers.

**How it showed.** A local day that was joined to a column of dates matched nothing.

**Cause.** A date was midnight in UTC, where text and a bound date were the zone's.

**Fix.** `mend/local_days.rs` follows dates through sums, columns and outer rows. What is made of dates alone is read on the clock of the zoned time that it
meets. That replaces the rule for bound dates.

**Attempts.** Moving only bare dates [gave a day 19 hours](reports-hours_after_a_local_date_are_counted_in_utc.md).

**Cost.** One more pass over a general query's expressions while it is planned.
