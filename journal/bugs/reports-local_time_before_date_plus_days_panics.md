# A local time before a date plus days panicked

Script: `tests/bugs/reports/bug_local_time_before_date_plus_days_panics.py`. Found by an independent tester of these fixes.

**How it showed.** 500. 0.8.0 was right.

**Cause.** The fix for local dates took such a sum for a date.

**Fix.** That fix is taken back.

**Tests.** The script.
