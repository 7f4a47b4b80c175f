# A local day matched no date

Script: `tests/bugs/answers/bug_local_day_matches_no_date.py`. Found by an independent tester of SQL's answers.

**How it showed.** A local day that was joined to a column of dates matched nothing.

**Cause.** A date was midnight in UTC, where text and a bound date were the zone's.

**Fix.** `mend/local_days.rs` reads a compared date in the zone. A step that also has a zoned time meet one without a zone keeps all its dates in UTC, as 0.8.0
did, so no range has its ends on two clocks.

**Attempts.** Moving every bare date [gave a day 19 hours](reports-hours_after_a_local_date_are_counted_in_utc.md). Following dates through sums and columns
still [split ranges](answers-range_of_dates_has_ends_on_two_clocks.md), and [moved instants](answers-instant_built_from_a_date_moves_with_the_zone.md).

**Cost.** One more pass over a general query's expressions while it is planned.
