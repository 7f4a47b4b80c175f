# A final delete missed the table that had the name before

- **Found by** an independent tester of the past.
- **It showed** as an erased customer in a restore and in the feed, after `DROP SERIES`.
- **Cause.** The delete named one table's ID.
- **Fix.** A final delete is also made in the dropped tables of that name, by the names of its tags. So is the final drop of a field.
  An undrop then lacks those rows.
- **Test.** `past/final_delete_misses_table_before_its_drop`.
