# An instant that was built from a date moved with the zone

Script: `tests/bugs/answers/bug_instant_built_from_a_date_moves_with_the_zone.py`. Found by an independent tester of these fixes.

**How it showed.** `time::date + time::time` differed from `tz(time, ZONE)`. 0.8.0 was right.

**Cause.** An unreleased fix read all that came by way of a date locally.

**Fix.** [Only dates themselves are](answers-local_day_matches_no_date.md), and not in a difference or beside `date_bin`.
