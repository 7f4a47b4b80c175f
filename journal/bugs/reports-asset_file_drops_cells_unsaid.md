# `write --key` dropped cells without a word

Script: `tests/bugs/reports/bug_asset_file_drops_cells_unsaid.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** A column of `NA` was empty, and `#N/A` erased a stored figure.

**Cause.** That loader kept no account.

**Fix.** Both loaders give the same notes, from one module.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
