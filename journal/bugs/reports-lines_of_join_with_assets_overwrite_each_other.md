# Lines of a join with assets overwrote each other

Script: `tests/bugs/reports/bug_lines_of_join_with_assets_overwrite_each_other.py`. Found by an independent tester of loaders, exports and
reports.

**How it showed.** Of two sites' rows, the copy had one.

**Cause.** The site became a field, so both lines were one point.

**Fix.** Where a result has a column that the table lacks, `lp` remembers its points and refuses a second value for one. That costs a hash
for each row and about 2 MB. Refusing every join would have refused exports that are right.

**Tests.** The script, and `lines_that_would_overwrite_each_other_are_refused`.
