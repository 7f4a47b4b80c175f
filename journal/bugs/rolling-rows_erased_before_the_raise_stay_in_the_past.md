# Rows that were erased before a raise stayed in the past

- **Found by** an independent tester of rolls.
- **It showed** as erased text in a reel and a replaced segment.
- **Cause.** Nothing is recorded without a horizon, and the first cut did not make up for that.
- **Fix.** When a past begins, the coordinator reads the 4,096 entries before it, and records their deletes, drops and shorter periods, with all deletes in force.
- **Test.** `rolling/rows_erased_before_the_raise_stay_in_the_past`.
