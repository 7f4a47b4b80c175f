# A repair took the slots of a history that a restore had left

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_repair_takes_slots_of_history_that_restore_left.py` shows it.

**Cause.** The seal of a restored cluster's first start passed for proof of a loss. It was never released.

**Fix.** The slots of writers that ran before the last restore do not count. The script also showed that a dated backup could fail on two equal objects, which are now written once.

**Tests.** The script, with and without `--control`.
