# The feed skips rows that an undrop brings back

- **Found by** an independent tester of the past and the feed. 0.8.0 does not have it.
- **It shows** when a consumer is behind a table's drop, and a new table of that name gets `retain --now`. The dropped table's old rows are never delivered, though an undrop makes them live again.
- **Cause.** `Erased::for_readers` applies veils, which destroy nothing, and the cursor passes those rows for good.

The feed cannot both withhold those rows, as `final_retention_misses_table_before_its_drop` demands, and deliver them.

The undrop is now followed by an `undelete` event for the withheld times, on which consumers query, so the skip is not silent. The rows are still not delivered. To fail only
the consumers that have passed them, a cursor would have to remember that, and another version of it needs a level.
