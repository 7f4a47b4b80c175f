# Rejoin judges a rollup's figures by their number

- **Found by** a developer, as the siblings of [the lost correction](second-rejoin_loses_corrections_that_live_on_in_a_rollup.md). That has the cause, the fix and the cost.
- **How it showed:** `rejoin` wiped an overwrite in the middle of a bucket or in the bucket of the seam, a further field, and a series that one of the primary's own offset.
- **Test:** `tests/bugs/second/bug_rejoin_judges_figures_of_a_rollup_by_their_number.py`.
