# A range of dates had its ends on two clocks

Script: `tests/bugs/answers/bug_range_of_dates_has_ends_on_two_clocks.py`. Found by an independent tester of these fixes.

**How it showed.** Rows fell into two adjoining periods, or into none. 0.8.0 was right.

**Cause.** An unreleased fix read a date locally, and `coalesce(valid_to, now())` in UTC.

**Fix.** [Each step has one clock](answers-local_day_matches_no_date.md).
