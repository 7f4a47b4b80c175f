# The audit trail calls a delete `delete rows, describe`

- **Found by** an independent tester of the core. 0.8.0 does not have it.
- **It shows** for every delete that can be undone, so a search for the action `delete rows` finds only the final ones.
- **Cause.** `audit::describe` takes the new note `UNDO_OFFER` for a description.
