# Lines without a tag overwrote each other

Script: `tests/bugs/reports/bug_lines_without_a_tag_overwrite_each_other.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** Of two rows, the copy had one.

**Cause.** Points were remembered only if the result had a column that the table lacks.

**Fix.** They are if it omits a tag too, at a hash for each row.

**Tests.** The script.
