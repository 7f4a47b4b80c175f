# A former primary's node kept erased rows in its spares

- **Found by** a tester of the [spares](../spare-slots.md), who had not written them. It was never released.
- **How it showed:** a writer crashed with its site, and came back only after the promotion and the rejoin. Its last rows stayed in `spares/` after their final drop.
- **Cause:** only a node that joins a primary dealt with what its last process had left.
- **Fix:** a node discards them when it begins to stand by. That also keeps a later promotion from putting them into another history.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_former_primary_keeps_erased_rows_in_spares.py`.
