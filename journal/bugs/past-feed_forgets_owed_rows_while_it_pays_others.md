# The feed forgot owed rows while it paid others

Found by a tester of the fixes. `tests/bugs/past/bug_feed_forgets_owed_rows_while_it_pays_others.py` shows it.

**How it showed.** A second undrop between two pages of arrears gave no rows. No release had it.

**Cause.** Going back clears the mark, and only the tables that were dropped at the first undrop were marked again.

**Fix.** So is any veiled table that may return later.

**Tests.** The script.
