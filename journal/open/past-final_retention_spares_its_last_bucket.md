# A final retention leaves the rows of its last bucket in the past

- **Found by** an independent tester of the past. 0.8.0 has it too.
- **It shows** under a rollup, for the erased rows of the bucket in which the new period ends. Their bytes stay in reels and segments after the seal.
- **Cause.** `FinalExpiry::taken_over_by` stops at the start of that bucket for good.
