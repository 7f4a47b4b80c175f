# A new table with a period spoiled earlier restores

- **Found by** an independent tester of the past.
- **It showed** as a copy without rows of the other tables.
- **Cause.** The new table's first period was noted as a final shortening of the database.
- **Fix.** A table that the same entry creates has no rows, so nothing is noted.
- **Test.** `past/new_table_with_period_spoils_restores`.
