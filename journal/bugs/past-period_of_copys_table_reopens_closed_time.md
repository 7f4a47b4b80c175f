# A period of a copy's table reopened closed time

Found by an independent tester of the past. `tests/bugs/past/bug_period_of_copys_table_reopens_closed_time.py` shows it.

**How it showed.** One late line then cut a rollup's bucket from 60 rows to 1.

**Cause.** A copy's rollups are closed for a later final retention, but its tables still counted as newer than the last closing.

**Fix.** All of the copy's tables count as older, as after any other closing.

**Tests.** The script, with and without `--control`.
