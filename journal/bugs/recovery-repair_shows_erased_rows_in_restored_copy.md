# A repair showed erased rows in a restored copy

- **Found by** an independent tester of recovery.
- **It showed** after a rewritten segment was lost.
- **Cause.** Repair learnt of deletes only from their own records, and a copy is born with its in its rules.
- **Fix.** It reads those rules too. A restore also restates them in notes, for the repair of older releases.
- **Test.** `recovery/repair_shows_erased_rows_in_restored_copy`.
