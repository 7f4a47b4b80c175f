# `write --key` changed long numbers

Script: `tests/bugs/reports/bug_asset_file_changes_long_numbers.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** Two SIM cards got one number.

**Cause.** The loader passed numbers on as text, without the checks that fields get.

**Fix.** Both loaders spell a number by one function, and the cluster's own conversion, which the command runs first, refuses what it would
round.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
