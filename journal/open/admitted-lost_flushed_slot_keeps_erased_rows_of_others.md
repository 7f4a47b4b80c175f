# A lost slot whose rows are flushed keeps other databases' erased rows

- **Found by** an independent tester of backups and repairs. 0.8.0 does not have it.
- **It shows** as a row that was deleted with `--now` in `wal/`, and in a backup that is taken after the deletion was retired.
- **Cause.** The lost slot counts as stuck, so the slots that repeat its index stay too, with their rows. No scrub reaches a slot.
