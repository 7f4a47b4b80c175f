# The upgrade refused restores that had worked

Found by a tester of the fixes. `tests/bugs/past/bug_upgrade_refuses_restores_that_worked.py` shows it.

**How it showed.** 409, if 0.8.0 had scrubbed the raw rows of a cut bucket. No release had it.

**Cause.** One bucket without figures gave up the whole restore.

**Fix.** The copy gets all else, and the answer names the rollup. The bucket's past state is destroyed, and the present's may have later writes.

**Tests.** The script.
