# The feed tested owed rows by later names

Found by a tester of the fixes. `tests/bugs/past/bug_feed_tests_owed_rows_by_later_names.py` shows it.

**How it showed.** A condition skipped them if their field had been renamed or dropped since. No release had it.

**Cause.** They had the schema of the undrop.

**Fix.** Their fields have the names of their writing, as other rows' do.

**Tests.** The script.
