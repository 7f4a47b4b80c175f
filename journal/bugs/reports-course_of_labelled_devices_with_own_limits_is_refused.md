# A course of labelled devices with their own limits was refused

Script: `tests/bugs/reports/bug_course_of_labelled_devices_with_own_limits_is_refused.py`. Found by an independent tester of these fixes.

**How it showed.** 400. 0.8.0 was right.

**Cause.** Different tests of a field counted even where tags keep the branches apart.

**Fix.** They do not count there.

**Tests.** The script.
