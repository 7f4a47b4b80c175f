# `rejoin` passed over statements that found less

- **Found by** an independent tester of the standby.
- **How it showed:** stranded points came back that InfluxQL had erased at the new primary.
- **Cause:** a statement commits only what it finds.
- **Fix:** a promoted site also logs what each sought, as the note `SOUGHT`, and the merge applies that unless it was taken back. Deletes of the named values would not do for patterns, nor for unknown tables.
- **Cost:** one more entry for each such statement there. Nodes of 0.8.0 neither write nor read it.
- **Test:** `tests/bugs/standby/bug_rejoin_passes_over_statements_that_found_less.py`.
