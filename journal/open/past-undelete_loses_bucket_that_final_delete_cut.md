# An undelete loses a whole bucket that a final delete has cut

- **Found by** an independent tester of the past and the feed. 0.8.0 has it too.
- **It shows** when a mistaken delete is followed by a final delete of a part of a bucket, and by `retain --now`. The undelete succeeds, and the rollup lacks that bucket for good. Without the final delete it comes back.
- **Cause.** The final delete voids the past's figures, and no bucket that a final retention has reached is computed anew.
