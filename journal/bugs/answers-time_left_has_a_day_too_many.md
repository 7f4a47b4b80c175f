# The time left had a day too many

Script: `tests/bugs/answers/bug_time_left_has_a_day_too_many.py`. Found by an independent tester of these fixes.

**How it showed.** 50 hours were 3 days and -22 hours.

**Cause.** Only the hours were carried.

**Fix.** Days and hours are added up first.
