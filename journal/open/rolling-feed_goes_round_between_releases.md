# The feed goes round between releases

Script: `tests/bugs/rolling/bug_feed_goes_round_between_releases.py`. Found by an independent tester of the past.

A consumer that asked an old and a new node in turn got the same 14,718 of 100,000 rows in 30 answers. 0.8.0 alone does not have this.

Cause: Each release begins a slot again when the other has made the cursor (crates/feed/src/step.rs, `shares`).
