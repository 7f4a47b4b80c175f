# A sweep marked a segment that had just expired

- **Found by** an independent tester of the operator's tools. It is a regression of [the check of the past](admitted-verify_passes_lost_segment_of_the_past.md).
- **It showed** as `verify` calling a sound bucket damaged for a whole undo window.
- **Cause.** The janitor deleted a segment and its marker between the sweep's two listings. It passed for a leftover, and got a new marker.
- **Fix.** A segment without a marker counts only if a second listing still has it. Listing markers first would give a second marker to one that is marked in between. It costs a sweep one listing.
- **Test.** `recovery/sweep_marks_expired_segment_as_lost`.
