# A course took swapped devices for one history

Script: `tests/bugs/answers/bug_course_takes_swapped_devices_for_one_history.py`. Found by an independent tester of the fixes to courses.

**How it showed.** An old meter was stopped for 20 hours of 8.

**Cause.** Branches whose ranges meet were one history, whatever their devices.

**Fix.** They get 400 if they confine a key, or a tag that is tested, to different values.

**Tests.** The script.
