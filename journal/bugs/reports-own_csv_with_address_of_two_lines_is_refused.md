# An address of two lines refused its file

Script: `tests/bugs/reports/bug_own_csv_with_address_of_two_lines_is_refused.py`. Found by an independent tester of the fixes to loaders and
statements.

**How it showed.** The program's own export was taken for stray quotes.

**Cause.** An unreleased fix brought it in. The house number agreed with the key.

**Fix.** A text whose delimiters are each followed by a blank is prose.

**Tests.** The script, and `tests/cluster/round_trips.rs`.
