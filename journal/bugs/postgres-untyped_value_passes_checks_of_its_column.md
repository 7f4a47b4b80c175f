# An untyped value passed the checks of its column

Script: `tests/bugs/postgres/bug_untyped_value_passes_checks_of_its_column.py`. Found by an independent tester of the fixes to PostgreSQL's port.

**How it showed.** 9007199254740993 was rounded, and a range of dates was saved as one.

**Cause.** The port converted the text before the column could check it.

**Fix.** Text that would lose something stays text.

**Tests.** The script.
