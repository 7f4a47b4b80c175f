# A course by site was refused beside a check of plausibility

Script: `tests/bugs/answers/bug_course_by_site_refused_beside_plausibility_check.py`. Found by an independent tester of the fixes to courses.

**How it showed.** 400 under `kw BETWEEN -rated AND rated`. 0.8.0 was right.

**Cause.** Two comparisons with a register counted as a band.

**Fix.** They do not if tags match its whole primary key.

**Tests.** The script.
