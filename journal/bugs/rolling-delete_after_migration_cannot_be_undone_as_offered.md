# A delete after a migration could not be undone as offered

- **Found by** an independent tester of rolls.
- **It showed** in the seconds before the old WAL was flushed.
- **Cause.** The past cannot read such a WAL, and the offer went by the horizon alone.
- **Fix.** The delete first has it flushed. For a shard that has no note of a flush yet, a delete reads its manifest.
- **Test.** `rolling/delete_after_migration_cannot_be_undone_as_offered`.
