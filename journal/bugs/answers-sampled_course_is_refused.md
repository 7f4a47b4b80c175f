# A sampled course was refused

Script: `tests/bugs/answers/bug_sampled_course_is_refused.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 400, where 0.8.0 was right.

**Cause.** Only a test of the time itself counted as picking instants.

**Fix.** So does an equality of the remainder of its count since 1970. Other comparisons of that leave out stretches, and are still refused.

**Tests.** The script.
