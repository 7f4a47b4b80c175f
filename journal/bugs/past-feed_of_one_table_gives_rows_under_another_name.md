# A feed of one table gave rows under another name

Found by a tester of the fixes. `tests/bugs/past/bug_feed_of_one_table_gives_rows_under_another_name.py` shows it.

**How it showed.** Its arrears had the name with which their table came back. No release had it.

**Cause.** They had that name for every consumer.

**Fix.** One that follows only the former name gets that.

**Tests.** The script.
