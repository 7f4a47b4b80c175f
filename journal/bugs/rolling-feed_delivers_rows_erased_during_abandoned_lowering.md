# The feed delivered rows that were erased during an abandoned lowering

- **Found by** an independent tester of rolls.
- **It showed** to a cursor from before the lowering.
- **Cause.** Without a horizon no final delete was recorded, and the feed went by those records alone.
- **Fix.** It also goes by the deletes in the log, of which all before the horizon are final.
- **Test.** `rolling/feed_delivers_rows_erased_during_abandoned_lowering`.
