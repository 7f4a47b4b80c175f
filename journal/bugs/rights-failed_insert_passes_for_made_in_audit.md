# A failed `INSERT` passed for made in the audit trail

- **Found by** reading, after the fixes beside it.
- **How it showed:** its row was that of any other.
- **Cause:** the deed comes before the write, so that no row is without one.
- **Fix:** a second deed, `insert failed`, follows.
- **Cost:** the failure is answered up to 0.5 s later.
- **Test:** `tests/bugs/rights/bug_failed_insert_passes_for_made_in_audit.py`.
