# Hours after a local date were counted in UTC

Script: `tests/bugs/reports/bug_hours_after_a_local_date_are_counted_in_utc.py`. Found by an independent tester of these fixes.

**How it showed.** A day had 19 hours in New York. 0.8.0 was right.

**Cause.** A fix read a bare date in the zone, and not its sums.

**Fix.** That fix was taken back, and [its successor](answers-local_day_matches_no_date.md) keeps such a range on one clock.

**Tests.** The script.
