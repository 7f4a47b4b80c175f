# A restore after an abandoned lowering lacked rows

- **Found by** an independent tester of rolls.
- **It showed** for a time within that lowering.
- **Cause.** No cut and no reel was made during a lowering, though the horizon could outlast it.
- **Fix.** Both go on, and the past is given up only when nothing else is left. So replaced segments keep their space until then. A time within such a lowering by 0.8.0
  is refused.
- **Test.** `rolling/restore_after_abandoned_lowering_lacks_rows`, and `restores/offers.rs`.
