# `greatest` took a local date in UTC

Script: `tests/bugs/answers/bug_greatest_takes_local_date_in_utc.py`. Found by an independent tester of the clients.

**How it showed.** A reading at 00:30 that was clamped to its own day moved to 01:00.

**Cause.** Only comparisons read a date in the zone that it meets.

**Fix.** Choices do too, and their result is in that zone.
