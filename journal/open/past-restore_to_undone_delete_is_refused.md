# A restore to just after a delete that was taken back gets 409

- **Found by** an independent tester of the past. 0.8.0 does not have it.
- **It shows** when another delete has cut a rollup's bucket that the first one covered, and a final retention follows.
- **Cause.** `CutBuckets::sealed` makes no extract for a state whose delete is no longer on record.
