# The parts of a duration overlapped

Script: `tests/bugs/answers/bug_parts_of_a_duration_overlap.py`. Found by an independent tester of SQL's answers.

**How it showed.** 25 hours were 1 day and 25 hours.

**Cause.** Each part of one of Arrow's durations is its whole length.

**Fix.** It is first made an interval of days. A query that relied on the whole length needs `epoch`.

**Tests.** The script.
