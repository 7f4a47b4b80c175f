# A writer pushed all others out of the audit trail

- **Found by** an independent tester of rights.
- **How it showed:** after 1,000 of `INSERT`, no other row was left.
- **Cause:** the oldest deed was always the one forgotten.
- **Fix:** the latest 1,000 stay, as receipts need, and up to 1,000 older ones. The token with most loses its oldest. Only the draft changes.
- **Cost:** up to twice as many deeds in each root. A coordinator of 0.8.0 cuts them to 1,000.
- **Test:** `tests/bugs/rights/bug_writer_pushes_others_out_of_audit.py`.
