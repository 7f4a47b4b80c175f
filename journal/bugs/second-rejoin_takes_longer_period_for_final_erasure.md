# Rejoin takes longer period for final erasure

Found by an independent tester of 0.9.0.

**How it showed.** `rejoin --erasures repeat` destroys the primary's old rows for good, because the old site had *lengthened* a retention period.

**Cause, as the tester read it.** `Withdrawn::by` in crates/catalog/src/withdrawal.rs lists every `SetRetention`, and `Catalog::outstanding` calls one an erasure if it is shorter than the *primary's* period today. `due` in crates/standby/src/stranded/withdrawn.rs then commits it as a final change, with no undo window.

**Fix.** The old site tells what each period took, by its catalog at the fork, and the primary takes just that and keeps its own periods. The end of an undo window that both sites had is no erasure. [The design](../erasures-between-sites.md).

**Cost.** The old site replays its catalog up to the fork, if it has dropped anything or set a period. A primary of 0.9.0 cannot take the new form, and `rejoin` says so.

**Test.** `tests/bugs/second/bug_rejoin_takes_longer_period_for_final_erasure.py`. Also `no_erased_row_shows_and_no_other_is_lost`, a random model.
