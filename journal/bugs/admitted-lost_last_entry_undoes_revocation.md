# The loss of the last entry undid a revocation

Found by an independent tester of what the documents admitted. `tests/bugs/admitted/bug_lost_last_entry_undoes_revocation.py` shows it.

**How it showed.** A revoked token read the rows again, and `verify` found nothing.

**Cause.** An order was acknowledged while nothing named its entry.

**Fix.** It waits for a [landmark](../landmarks.md), which a cold start, `verify` and `repair` heed.

**Cost.** One put for each order. A store that is too full for it does not fail the order.

**Tests.** The script, with and without `--control`. `a_landmark_names_each_order_before_it_is_acknowledged` in `crates/log/tests/log/commits.rs`.
