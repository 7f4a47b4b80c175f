# Undrop gives grant to group that lost it

- **Found by** an independent tester of 0.9.0.
- **How it showed:** `database undrop` hands a grant to a group that was removed and made anew, or narrowed, while the database was dropped.
- **Cause:** a drop remembers each grant by its holder's hash, and a group's hash comes from its name.
- **Fix:** setting a group notes, in the same entry, on each dropped database that took a grant from it, that the grant is forfeit. An undrop passes those over.
- **Rejected:** noting each group's version at the drop. The drops of 0.9.0 would have none.
- **Cost:** one note for each such database. It needs no level, and a coordinator of 0.9.0 neither writes nor heeds it.
- **Tests:** `tests/bugs/guards/bug_undrop_gives_grant_to_group_that_lost_it.py`.
