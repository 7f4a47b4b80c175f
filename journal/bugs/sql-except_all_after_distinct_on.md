# EXCEPT ALL did not count copies after DISTINCT ON

Script: `tests/bugs/sql/bug_except_all_after_distinct_on.py`. Found by an independent test of SQL, before it was fixed in this round.

**How it showed.** Three copies less one gave none.

**Cause.** Any DISTINCT on the left was taken to mean unique rows.

**Fix.** Only a plain DISTINCT is.

**Tests.** The script.
