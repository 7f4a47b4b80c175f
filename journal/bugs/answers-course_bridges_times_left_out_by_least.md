# A course bridged the times left out by `least`

Script: `tests/bugs/answers/bug_course_bridges_times_left_out_by_least.py`. Found by an independent tester of the clients, as a lead.

**How it showed.** 1,440 kWh for 240.

**Cause.** Any equality with the time on one side passed for a test of single instants.

**Fix.** The other side must not name the time.

**Tests.** The script.
