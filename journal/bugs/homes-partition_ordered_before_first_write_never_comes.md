# A partition that was ordered before the first write never came

- **Found by** an independent tester of homes.
- **How it showed:** the tag never took effect in a quiet database.
- **Cause:** the steward remembered for good that no table had it.
- **Fix:** it looks again at each interval, and at a database with the tag in force whenever its number of tables changes.
- **Cost:** a pass over up to 4,096 schemas at each interval while no table has the tag.
- **Test:** `tests/bugs/homes/bug_partition_ordered_before_first_write_never_comes.py`.
