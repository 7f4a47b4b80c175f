# `INSERT … SELECT` made a string field a tag

Script: `tests/bugs/reports/bug_insert_makes_string_field_a_tag.py`. Found by an independent tester of loaders, exports and reports.

**How it showed.** A second run after a correction left two rows.

**Cause.** The trace of a text's origin stopped at a NULL and at a subquery, and followed `DISTINCT ON` by name.

**Fix.** A NULL counts for nothing, and both steps are followed by their expressions.

**Tests.** The script.
