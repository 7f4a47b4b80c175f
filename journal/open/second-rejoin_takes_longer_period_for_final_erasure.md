# Rejoin takes longer period for final erasure

Found by an independent tester of 0.9.0.

**How it showed.** `rejoin --erasures repeat` destroys the primary's old rows for good, because the old site had *lengthened* a retention period.

**Cause, as the tester read it.** `Withdrawn::by` in crates/catalog/src/withdrawal.rs lists every `SetRetention`, and `Catalog::outstanding` calls one an erasure if it is shorter than the *primary's* period today. `due` in crates/standby/src/stranded/withdrawn.rs then commits it as a final change, with no undo window.

**Attempts.** None yet.

**Test.** `tests/bugs/second/bug_rejoin_takes_longer_period_for_final_erasure.py`.
