# A switch left a dropped field in the past

- **Found by** an independent test of the stated limits.
- **It showed** as its text in the new primary's reels.
- **Cause.** A scrub was due only for an erasure within the horizon, which a switch moves.
- **Fix.** Each coordinator scrubs every database that has had an erasure. That costs a listing for each pass.
- **Test.** `admitted/switch_leaves_dropped_field_in_the_past`.
