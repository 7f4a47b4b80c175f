# A backup stayed refused after the repair of a slot

Found by an independent tester of the fixes. `tests/bugs/admitted/bug_backup_stays_refused_after_repair_of_sealed_slot.py` shows it.

**Cause.** The search gave intact segments the stamp 0, so any deletion of the range seemed to hide the rows that it had just brought back. It was never released.

**Fix.** It goes by their stamps, as queries do.

**Tests.** The script, with and without `--control`.
