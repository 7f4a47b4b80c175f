# An empty row moved the second pass of a repeated hour

Script: `tests/bugs/clients/bug_csv_empty_row_in_repeated_hour.py`. Found by an independent test of the fixes to loading. The fix in
[clients-csv_repeated_row_in_repeated_hour.md](clients-csv_repeated_row_in_repeated_hour.md) caused it.

**How it showed.** If the first 02:00 of an hourly file had no value, the second was saved an hour early, with status 0.

**Cause.** The second pass began only where a field got its second value. So did two rows whose gaps were in different columns pass for one.

**Fix.** The survey counts the rows that a series has an hour before and an hour after. If the repeated time has twice as many, the second
pass begins halfway. With no rows beside it, an empty row and one more are the two passes. Taking every empty row for the end of a pass was
dropped on paper: it misreads a file with a row for each sensor. The cost is two look-ups of the zone for each day, and two for each row
near a change of clocks.

**Tests.** The script, and `gaps_in_hourly_rows_do_not_move_the_second_pass` in `src/client/write/table/tests.rs`.
