# The feed skips rows that an undrop brings back

- **Found by** an independent tester of the past and the feed. 0.8.0 does not have it.
- **It shows** when a consumer is behind a table's drop, and a new table of that name gets `retain --now`. The dropped table's old rows are never delivered, though an undrop makes them live again.
- **Cause.** `Erased::for_readers` applies veils, which destroy nothing, and the cursor passes those rows for good.

The feed cannot both withhold those rows, as `final_retention_misses_table_before_its_drop` demands, and deliver them. The undrop's event would have to say that rows were withheld.
