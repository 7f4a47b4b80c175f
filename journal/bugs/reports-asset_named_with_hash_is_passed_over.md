# An asset named with `#` was passed over

Script: `tests/bugs/reports/bug_asset_named_with_hash_is_passed_over.py`. Found by an independent tester of the fixes to loaders and
statements.

**How it showed.** `# 1 feed pump` was missing after a load that succeeded.

**Cause.** An unreleased fix brought it in. Any line that began with `#` and a blank was a comment.

**Fix.** Only a line of one cell is. One that goes on with a digit is a row, and any other is refused by name.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
