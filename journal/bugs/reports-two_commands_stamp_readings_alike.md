# Two commands gave their readings one time

Script: `tests/bugs/reports/bug_two_commands_stamp_readings_alike.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** Of ten readings sent with `--precision s`, few were left.

**Cause.** The command cut its own stamps to the precision.

**Fix.** They keep their nanoseconds.

**Tests.** The script, and `readings_within_one_coarse_unit_stay_apart`.
