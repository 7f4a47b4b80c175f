# An export of early times loaded decades later

Script: `tests/bugs/reports/bug_own_export_of_early_times_loads_decades_later.py`. Found by an independent tester of loaders, exports and
reports.

**How it showed.** Readings of 1970 overwrote one of 2023.

**Cause.** Nothing in an `lp` export said that its times are nanoseconds.

**Fix.** `# WINDLASS EXPORT` comes before the first batch with a time that `auto` would misread, or with a text of several lines. Other
exports keep their bytes.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
