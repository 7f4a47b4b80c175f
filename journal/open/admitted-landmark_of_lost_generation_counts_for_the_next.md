# The landmark of a lost generation counts for the next of its number

Found by an independent tester, a model, with [a script](../../tests/bugs/admitted/bug_landmark_of_lost_generation_counts_for_the_next.py).

## How it showed

After 0.8.0 has repaired a lost end of the log, a stale landmark has nodes seal past slots that they never wrote, and queries fail.

A node restarts, takes writes and is killed. The store loses the entries from that restart on, and 0.8.0 gives them up. This build's `verify` passes, and the node serves. It is restarted before any write. In the control this build repairs.

0.8.0 alone serves, since it has no landmarks.

## Cause

`end` in crates/stream/src/slot/landmark.rs knows a generation by its number alone, which is given out again. A writer does not replace the landmark before its first rows, and neither a start nor `verify` minds one of a generation that the catalog has not opened.
