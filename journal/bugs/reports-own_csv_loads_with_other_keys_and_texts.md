# The program's own CSV loaded with other keys and texts

Script: `tests/bugs/reports/bug_own_csv_loads_with_other_keys_and_texts.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** Two series merged, and an asset was doubled.

**Cause.** The writer left blanks at the ends of a text bare, and the reader trims what has no quotes. An empty text was NULL both ways.

**Fix.** The writer quotes such texts, and empty ones. Arrow's cannot be told to, so it is replaced. The reader keeps quoted names whole,
and takes `""` for a text unless the file quotes without need.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
