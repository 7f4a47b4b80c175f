# A table's final drop misses the dropped database of that name

- **Found by** an independent tester of the past and the feed. 0.8.0 has it too.
- **It shows** when a database was dropped and made anew. `table drop --now` says `this is final`, a second one gets 404, and a restore to before the database's drop has the table.
- **Cause.** The fallback that destroys earlier tables of a name looks only in the live database. Final deletes and drops of fields reach the dropped one.
