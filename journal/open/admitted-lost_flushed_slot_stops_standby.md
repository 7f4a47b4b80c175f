# A lost slot whose rows are flushed stops a standby

- **Found by** an independent tester of backups and repairs. 0.8.0 does not have it.
- **It shows** as a standby that follows no database, with "the primary no longer has wal/…", though the primary has every row. A new standby never becomes ready.
- **Cause.** The writer keeps the place of a slot that it cannot pack for the undo window, and a standby takes no cut until it has every slot that is not trimmed.
