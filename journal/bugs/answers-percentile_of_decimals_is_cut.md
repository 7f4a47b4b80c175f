# A percentile of decimals was cut

Script: `tests/bugs/answers/bug_percentile_of_decimals_is_cut.py`. Found by an independent tester of SQL's answers.

**How it showed.** The median of 0.10 and 0.15 was 0.12.

**Cause.** DataFusion's result has the type of its input.

**Fix.** It is computed in integers of 256 bits, and has the share's places besides. A cast to a float would lose digits past the fifteenth.
Over a window, DataFusion's own is given those places.

**Tests.** The script, and `crates/sql/tests/sql/values.rs`.
