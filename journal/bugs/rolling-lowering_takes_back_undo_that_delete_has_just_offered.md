# A lowering took back an undo that a delete had just offered

- **Found by** an independent tester of rolls.
- **It showed** as lost rows, though nobody gave `--forget-past`.
- **Cause.** Offers went by the horizon, which outlasts the order. The check for undoable deletes came before the order, and the past moved its horizon once more as it
  began.
- **Fix.** A delete during a lowering is final, and its answer goes by its own entry. The order itself refuses if a delete has come since the check. A past begins at its
  first cut.
- **Test.** `rolling/lowering_takes_back_undo_that_delete_has_just_offered`, and `restores/offers.rs`.
