# A large file of assets was saved up to its bad row

Script: `tests/bugs/reports/bug_large_asset_file_is_saved_up_to_bad_row.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** The pieces before a key of 2,000 bytes were saved.

**Cause.** Only the cluster knew the limits, piece by piece.

**Fix.** The command runs the cluster's checks of size on every row first. For a file of several pieces that lacks a required column, it
reads the table's keys. A row that passes 1 MiB only together with its stored cells is still found by the cluster, as is a new key for a
token that may not read.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
