# Restore has later write after outage and crash

Found by an independent tester of 0.9.0.

**How it showed.** A restore to a time within an outage of the store has a row that was sent seconds later, if the node crashed as the outage ended.

**Cause, as the tester read it.** `check_landing` in crates/past/src/restore/delays.rs sees by the store's date that the cut came late, and lets it pass since nobody has noted that.

**Fix.** If a cut's author has departed and its landing is not noted, the store's dates of that entry and of the one before show whether it came late. The restore is then refused, as for any late cut.

**Cost.** Two gets for each restore.

**Test.** `tests/bugs/second/bug_restore_has_later_write_after_outage_and_crash.py`.
