# Two stray quotes made one asset of several

Script: `tests/bugs/reports/bug_asset_file_loses_rows_between_two_quotes.py`. Found by an independent tester of loaders, exports and
reports.

**How it showed.** Assets were missing after a load that succeeded.

**Cause.** A text of several lines stood whenever its row had the right width.

**Fix.** As for time series, the lines of both quotes are tried as rows. Keys such as `WT1` and `WT3` take the place of times that are spelt
alike. Any text of several lines that stands is counted. Comments and repeated headers are passed over.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
