# Lost last entry undoes revocation

Script: `tests/bugs/admitted/bug_lost_last_entry_undoes_revocation.py`. Found by an independent tester of 0.8.0.

**How it shows.** If the store loses the log's last entry, an acknowledged revocation or final drop is undone: the token reads the rows again, and `verify` finds nothing.

**Cause,** model-labelled and as of 0.8.0. An order is acknowledged while nothing names its entry. Only a later slot does (crates/stream/src/witness.rs:18), or the cut, which follows up to 0.75 s later, or the folder's note, once a second (src/serve/last_entry.rs:12). Orders are rare, so a second object before the answer would cost little.

**Attempts.** None yet.
